import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Daemons that share one core, and so take turns. One that has had many turns while another had
 * none has outlived it, however slow the machine or the exit is.
 */
public class Job {
  static final int DAEMONS = 120;
  static final long MANY_TURNS_NS = 50_000_000;
  static final AtomicLongArray STEPS = new AtomicLongArray(DAEMONS);
  static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  static volatile boolean go;
  static volatile boolean exits;
  static volatile boolean told;

  public static void main(String[] args) throws InterruptedException {
    THREADS.getCurrentThreadCpuTime();
    for (int i = 0; i < DAEMONS; i++) {
      int self = i;
      Thread.ofPlatform().daemon().start(() -> work(self));
    }
    go = true;
    for (int i = 0; i < DAEMONS; i++) {
      while (STEPS.get(i) == 0) Thread.sleep(10);
    }
    System.out.println("done");
    exits = true;
    System.exit(0);
  }

  static void work(int self) {
    while (!go) java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
    long[] seen = new long[DAEMONS];
    while (true) {
      for (int i = 0; i < DAEMONS; i++) seen[i] = STEPS.get(i);
      long end = THREADS.getCurrentThreadCpuTime() + MANY_TURNS_NS;
      while (THREADS.getCurrentThreadCpuTime() < end) STEPS.incrementAndGet(self);
      int stopped = 0;
      for (int i = 0; i < DAEMONS; i++) stopped += seen[i] > 0 && seen[i] == STEPS.get(i) ? 1 : 0;
      if (exits && stopped > DAEMONS / 4 && !told) {
        told = true;
        System.out.println("a daemon works on long after others have been stopped");
      }
    }
  }
}
