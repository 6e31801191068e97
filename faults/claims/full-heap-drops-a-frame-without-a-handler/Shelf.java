import java.util.concurrent.locks.ReentrantLock;

/** The methods that hold a {@code Size} have no handler. Their callers and callees have. */
public class Shelf {
  static final ReentrantLock LOCK = new ReentrantLock();
  static Object last;
  static int total;
  static boolean isFull;

  record Size(int used, int spare) {}

  /** Tells whether there was room. */
  static boolean store(long count) {
    try {
      for (long i = 0; i < count; i++) last = new Object[] {last};
      return true;
    } catch (OutOfMemoryError e) {
      isFull = true;
      return false;
    }
  }

  /** Makes room again if the heap has filled. */
  static void add(long count) {
    Size size = new Size(1, 2);
    if (!store(count)) last = null;
    total += size.spare();
  }

  /** Allocates only before it takes the lock, so it either throws or returns with the lock. */
  static void enter() {
    Size size = new Size(total, 2);
    LOCK.lock();
    if (isFull) total -= size.used();
    total += size.spare();
  }

  static void guarded() {
    enter();
    try {
      total++;
    } finally {
      LOCK.unlock();
    }
  }

  /** Takes the number of first calls, the method, and whether the heap fills. */
  public static void main(String[] args) throws Exception {
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      add(i % 2);
      guarded();
      last = null;
    }
    boolean adds = args[1].equals("add");
    long count = args[2].equals("full") ? Long.MAX_VALUE : 1;
    System.in.read();
    boolean failed = false;
    try {
      if (adds) {
        add(count);
      } else {
        store(count);
        guarded();
      }
    } catch (OutOfMemoryError e) {
      failed = true;
    }
    last = null;
    System.out.println(adds ? "failed: " + failed : "locked: " + LOCK.isLocked());
  }
}
