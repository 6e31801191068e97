import java.lang.ref.Cleaner;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;

/** Replaces a plugin over and over, while the collector runs one cycle after another. */
public class Churn {
  static final Cleaner CLEANER = Cleaner.create();
  static final CountDownLatch UNLOADED = new CountDownLatch(60);
  static volatile boolean ending;
  static IntUnaryOperator deployed;
  static int wrong;

  /** Its profile names the classes of dead plugins. */
  static void ask(IntUnaryOperator rule, int amount) {
    if (rule.applyAsInt(amount) != amount * 3 + 16) wrong++;
  }

  static void deploy(int calls, int rounds) throws Exception {
    try (var loader = new URLClassLoader(new URL[] {Path.of("plugin").toUri().toURL()})) {
      CLEANER.register(loader, UNLOADED::countDown);
      deployed = (IntUnaryOperator) loader.loadClass("Rule").getConstructor().newInstance();
      for (int round = 0; round < rounds; round++) {
        for (int i = 0; i < calls; i++) ask(deployed, i);
        Thread.sleep(5);
      }
    }
  }

  static void collect() {
    while (!ending) {
      System.gc();
      LockSupport.parkNanos(10_000_000);
    }
  }

  static void awaitEnd() {
    try {
      System.in.read();
      UNLOADED.await();
      ending = true;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  public static void main(String[] args) throws Exception {
    int calls = Integer.parseInt(args[0]);
    new Thread(Churn::collect).start();
    new Thread(Churn::awaitEnd).start();
    // Some die before the agent has met them, some while it works on them, and some after.
    for (int turn = 0; !ending; turn++) deploy(calls, 1 << (turn % 7));
    deploy(calls, 4);
    System.out.println(wrong + " wrong answers");
  }
}
