import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;

/** A watchdog halts the JVM if the worker stalls. With "dump" it reads all stacks at each look. */
public class Job {
  static volatile long beatNs = System.nanoTime();
  static final Object[] DATA = new Object[2_000_000];

  public static void main(String[] args) throws InterruptedException {
    for (int i = 0; i < DATA.length; i++) DATA[i] = new int[2];
    CountDownLatch never = new CountDownLatch(1);
    for (int i = 0; i < 100; i++) Thread.ofPlatform().daemon().start(() -> idle(never));
    Thread.ofPlatform().daemon().start(Job::work);
    Thread.ofPlatform().daemon().start(() -> watch(args[0].equals("dump")));
    Thread.sleep(1500);
    System.out.println("done");
  }

  static void work() {
    while (true) {
      beatNs = System.nanoTime();
      LockSupport.parkNanos(1_000_000);
    }
  }

  static void watch(boolean dumps) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    while (true) {
      if (dumps) threads.dumpAllThreads(false, false);
      if (System.nanoTime() - beatNs > 1_000_000_000) {
        System.out.println("the worker has stalled");
        Runtime.getRuntime().halt(3);
      }
    }
  }

  static void idle(CountDownLatch never) {
    try {
      never.await();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
