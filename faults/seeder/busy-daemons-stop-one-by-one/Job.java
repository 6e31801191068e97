import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Daemons that share one core, and so take turns. One that has had many turns while another had
 * none has outlived it, however slow the machine or the exit is. A queue at a lock or a jump of its
 * clock looks the same, so it asks the VM whether the others have really been stopped.
 */
public class Job {
  static final int DAEMONS = 120;
  static final long MANY_TURNS_NS = 50_000_000;
  static final AtomicLongArray STEPS = new AtomicLongArray(DAEMONS);
  static final long[] IDS = new long[DAEMONS];
  static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  static volatile boolean go;
  static volatile boolean told;

  public static void main(String[] args) throws InterruptedException {
    THREADS.getCurrentThreadCpuTime();
    for (int i = 0; i < DAEMONS; i++) {
      int self = i;
      IDS[i] = Thread.ofPlatform().daemon().start(() -> work(self)).threadId();
    }
    suspended(); // So that the exit does not meet it while it loads classes.
    go = true;
    for (int i = 0; i < DAEMONS; i++) {
      while (STEPS.get(i) == 0) Thread.sleep(10);
    }
    System.out.println("done");
    System.exit(0);
  }

  static int suspended() {
    int count = 0;
    for (ThreadInfo daemon : THREADS.getThreadInfo(IDS)) count += daemon.isSuspended() ? 1 : 0;
    return count;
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
      if (stopped > DAEMONS / 4 && !told && suspended() > DAEMONS / 4) {
        told = true;
        System.out.println("a daemon works on long after others have been stopped");
      }
    }
  }
}
