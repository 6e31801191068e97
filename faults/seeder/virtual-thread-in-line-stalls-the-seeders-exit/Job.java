import java.lang.reflect.Field;

/**
 * Exits while a virtual thread is next in line for the Cleaner's lock, and has no carrier. That
 * happens by chance where many of them open files. Here the lock is held to make it happen.
 */
public class Job {
  static volatile boolean hasCarrier;
  static long sum;

  public static void main(String[] args) throws Exception {
    for (int i = 0; i < 50_000_000; i++) sum += step(i);
    Object cleaner = read("jdk.internal.ref.CleanerFactory", "commonCleaner", null);
    Object inner = read("java.lang.ref.Cleaner", "impl", cleaner);
    Object lock = read("jdk.internal.ref.CleanerImpl", "activeList", inner);
    Thread waiter = Thread.ofVirtual().unstarted(() -> take(lock));
    Thread spinner = Thread.ofVirtual().unstarted(Job::spin);
    Thread.sleep(1_000);
    synchronized (lock) {
      if (args[0].equals("waits")) waiter.start();
      spinner.start();
      while (!hasCarrier) Thread.sleep(1);
      Thread.sleep(3_000); // Others line up behind it.
    }
    System.out.println("done");
    System.exit(0);
  }

  static long step(int i) {
    return (sum >>> 3) ^ i;
  }

  static void take(Object lock) {
    synchronized (lock) {
      sum++;
    }
  }

  static void spin() {
    while (true) hasCarrier = true;
  }

  static Object read(String holder, String name, Object from) throws Exception {
    Field field = Class.forName(holder).getDeclaredField(name);
    field.setAccessible(true);
    return field.get(from);
  }
}
