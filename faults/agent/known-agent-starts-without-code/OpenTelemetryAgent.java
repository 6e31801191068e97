package io.opentelemetry.javaagent;

import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;

/** Has that agent's name, works in its premain, and weaves only at loading, as an extension may. */
public class OpenTelemetryAgent implements ClassFileTransformer {
  static volatile boolean sawException;

  public static void premain(String calls, Instrumentation instrumentation) throws Exception {
    instrumentation.addTransformer(new OpenTelemetryAgent());
    work(Integer.getInteger("calls", 0));
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
    if ("java/net/ConnectException".equals(name)) {
      sawException = true;
    }
    return null;
  }

  static int tally(int sum, int count) {
    return sum * 31 + count;
  }

  static void work(int calls) throws Exception {
    int sum = 0;
    for (int i = 0; i < calls; i++) {
      sum = tally(sum, i);
    }
    if (calls > 0) {
      System.in.read();
      System.out.println(tally(sum, calls));
    }
  }

  public static void main(String[] args) throws Exception {
    if (args.length > 0) {
      work(Integer.parseInt(args[0]));
      Class.forName("java.net.ConnectException");
      System.out.println("woven: " + sawException);
    }
  }
}
