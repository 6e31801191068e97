import com.sun.tools.attach.VirtualMachine;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;

/** An agent that weaves only at loading, and a service that asks whether two classes were woven. */
public class Tracer implements ClassFileTransformer {
  static volatile boolean sawTask;
  static volatile boolean sawLatch;

  public static void premain(String option, Instrumentation instrumentation) {
    instrumentation.addTransformer(new Tracer());
  }

  public static void agentmain(String option, Instrumentation instrumentation) {
    premain(option, instrumentation);
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
    sawTask |= "java/util/concurrent/FutureTask".equals(name);
    sawLatch |= "java/util/concurrent/CountDownLatch".equals(name);
    return null;
  }

  static int tally(int count) {
    return count * 31 + 7;
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      tally(i);
    }
    if (args.length > 1) {
      VirtualMachine.attach("" + ProcessHandle.current().pid()).loadAgent(args[1]);
    }
    System.in.read();
    new FutureTask<>(Thread.currentThread(), null);
    new CountDownLatch(1);
    System.out.println("woven: FutureTask " + sawTask + ", CountDownLatch " + sawLatch);
  }
}
