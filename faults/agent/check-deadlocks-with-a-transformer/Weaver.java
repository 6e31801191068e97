import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.Stack;

/**
 * A service with one thread, and an agent whose transformer takes a lock, as it is not thread-safe.
 */
public class Weaver implements ClassFileTransformer {
  static boolean locking;
  static int rounds;
  static int marked;

  public static void premain(String option, Instrumentation instrumentation) {
    locking = option.equals("locking");
    instrumentation.addTransformer(new Weaver());
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
    synchronized (locking ? this : new Object()) {
      if ("Orders".equals(name)) {
        weave();
      }
    }
    return null;
  }

  /** Takes two seconds. Only its last step needs a Stack. */
  static void weave() {
    for (int i = 0; i < rounds; i++) {
      marked += visit(rounds > 1000 && i % 2 == 0);
    }
    java.util.concurrent.locks.LockSupport.parkNanos(2_000_000_000);
    marked += visit(true);
  }

  static int visit(boolean hasBranches) {
    return hasBranches ? new Stack<Object>().size() + 1 : 0;
  }

  static int boot(int step) {
    return Integer.toString(step).length();
  }

  public static void main(String[] args) throws Exception {
    rounds = Integer.parseInt(args[0]);
    for (int i = 0; i < rounds; i++) {
      marked += boot(i);
    }
    System.in.read();
    System.out.println(new Orders());
  }
}

class Orders {
  @Override
  public String toString() {
    return "started";
  }
}
