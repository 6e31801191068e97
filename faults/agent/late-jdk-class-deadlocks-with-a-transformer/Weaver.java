import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;

/** A service with one thread, and an agent whose transformer takes a lock and has a helper. */
public class Weaver implements ClassFileTransformer {
  static final FileOutputStream OUT = new FileOutputStream(FileDescriptor.out);
  static boolean locking;
  static int calls;
  static int sum;

  public static void premain(String option, Instrumentation instrumentation) {
    locking = option.equals("locking");
    calls = Integer.getInteger("calls", 100);
    instrumentation.addTransformer(new Weaver());
  }

  /** Weaving Orders takes until the input ends. Any other thread begins the helper meanwhile. */
  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
    try {
      if ("Orders".equals(name)) {
        synchronized (Weaver.class) {
          for (int i = 0; i < calls; i++) {
            sum += hash(i);
          }
          System.in.read();
          Rules.apply();
        }
      } else if (locking && Thread.currentThread().getName().startsWith("fleetwarm")) {
        OUT.write("on the agent's thread: ".concat(name).concat("\n").getBytes());
        Rules.apply();
      }
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
    return null;
  }

  static int hash(int value) {
    return value * 31 + 7;
  }

  public static void main(String[] args) {
    System.out.println(new Orders());
  }
}

/** It reads its tables under the transformer's lock. */
class Rules {
  static int count;

  static {
    synchronized (Weaver.class) {
      count = 1;
    }
  }

  static void apply() {
    count++;
  }
}

class Orders {
  @Override
  public String toString() {
    return "started";
  }
}
