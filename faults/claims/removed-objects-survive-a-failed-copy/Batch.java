import java.util.Arrays;

/**
 * Makes a copy that may not fit, beside objects that C2 removes: linked, locked and merged ones.
 */
public class Batch {
  static class Tally {
    int count;
    Tally next;

    Tally(int count) {
      this.count = count;
    }
  }

  static Object[] names = {"a", "b"};
  static Object copy;
  static int total;

  static void linked(int length) {
    Tally first = new Tally(1);
    Tally same = first;
    first.next = new Tally(20);
    try {
      copy = Arrays.copyOf(names, length);
    } finally {
      same.count += 300;
      total = first.count + first.next.count;
    }
  }

  static void locked(int length) {
    Tally tally = new Tally(4);
    synchronized (tally) {
      try {
        copy = Arrays.copyOf(names, length);
      } finally {
        total = tally.count;
      }
    }
  }

  static void merged(int length) {
    Tally tally = length % 2 == 0 ? new Tally(5) : new Tally(6);
    int count = tally.count;
    try {
      copy = Arrays.copyOf(names, length);
    } catch (OutOfMemoryError e) {
      Tally same = tally;
      same.count += 10;
      total = tally.count;
      throw e;
    }
    total = count;
  }

  static void use(int way, int length) {
    if (way == 0) linked(length);
    else if (way == 1) locked(length);
    else merged(length);
  }

  static void useAll(int length) {
    for (int way = 0; way < 3; way++) {
      try {
        use(way, length);
      } catch (OutOfMemoryError e) {
        System.out.println(e + " at " + Arrays.toString(Arrays.copyOf(e.getStackTrace(), 3)));
      }
      System.out.println(total);
    }
  }

  public static void main(String[] args) throws Exception {
    for (int i = 3 * Integer.parseInt(args[0]); i > 0; i--) use(i % 3, 2 + i % 5);
    System.in.read();
    // A fresh thread has no buffer for its allocations yet.
    Thread other = new Thread(() -> useAll(Integer.parseInt(args[1])));
    other.start();
    other.join();
    useAll(Integer.parseInt(args[1]) + 1);
  }
}
