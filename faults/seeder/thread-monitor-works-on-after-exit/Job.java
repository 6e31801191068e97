import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CountDownLatch;

/** Daemons that work in a loop. With "dump" each step reads all stacks, as a sampler does. */
public class Job {
  static volatile long exitNs = Long.MAX_VALUE;
  static volatile boolean told;
  static final Object[] DATA = new Object[2_000_000];

  public static void main(String[] args) throws InterruptedException {
    for (int i = 0; i < DATA.length; i++) DATA[i] = new int[2];
    CountDownLatch never = new CountDownLatch(1);
    for (int i = 0; i < 100; i++) Thread.ofPlatform().daemon().start(() -> idle(never));
    boolean dumps = args[0].equals("dump");
    for (int i = 0; i < Integer.parseInt(args[1]); i++) {
      Thread.ofPlatform().daemon().start(() -> work(dumps));
    }
    Thread.sleep(1500);
    System.out.println("done");
    exitNs = System.nanoTime();
    System.exit(0);
  }

  static void work(boolean dumps) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long last = 0;
    while (true) {
      if (dumps) threads.dumpAllThreads(true, true);
      long seconds = exitNs == Long.MAX_VALUE ? 0 : (System.nanoTime() - exitNs) / 1_000_000_000;
      if (seconds > last) System.err.println("at work " + (last = seconds) + " s after the exit");
      if (seconds >= 2 && !told) {
        told = true;
        System.out.println("a daemon still works 2 s after System.exit");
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
