import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;

/** A service with one thread, and an agent whose transformer takes a lock and has a helper. */
public class Locked implements ClassFileTransformer {
  static boolean locking;

  public static void premain(String option, Instrumentation instrumentation) {
    locking = option.equals("locking");
    instrumentation.addTransformer(new Locked());
  }

  /** While it works on Orders, every other thread that comes here has begun to load the helper. */
  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
    if ("Orders".equals(name)) {
      synchronized (lock()) {
        weaving = true;
        pause();
        Rules.apply();
      }
    } else if (weaving) {
      Rules.apply();
    }
    return null;
  }

  static volatile boolean weaving;

  static Object lock() {
    return locking ? Locked.class : new Object();
  }

  static void pause() {
    try {
      System.in.read();
    } catch (java.io.IOException e) {
      throw new IllegalStateException(e);
    }
  }

  public static void main(String[] args) {
    System.out.println(new Orders());
  }
}

/** It reads its tables under the transformer's lock. */
class Rules {
  static int count;

  static {
    synchronized (Locked.lock()) {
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
