import java.io.File;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A service with one thread, and an agent whose transformer takes a lock, as it is not thread-safe.
 */
public class Weaver implements ClassFileTransformer {
  static int marked;

  public static void premain(String option, Instrumentation instrumentation) {
    new File("busy").exists();
    instrumentation.addTransformer(new Weaver());
  }

  @Override
  public synchronized byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
    if ("Orders".equals(name)) {
      while (new File("busy").exists()) {
        LockSupport.parkNanos(50_000_000);
      }
      marked += new ReentrantLock(/* fair= */ true).getHoldCount();
    }
    return null;
  }

  static int boot(int step) {
    return Integer.toString(step).length();
  }

  public static void main(String[] args) {
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      marked += boot(i);
    }
    System.out.println(new Orders());
  }
}

class Orders {
  @Override
  public String toString() {
    return "started";
  }
}
