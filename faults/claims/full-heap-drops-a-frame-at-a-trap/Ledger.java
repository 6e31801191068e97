/** Each way takes its lock, and meets its first odd amount while the heap may be full. */
public class Ledger {
  record Size(int used, int spare) {}

  static final boolean[] LOCKED = new boolean[4];
  static Object last;
  static int total;
  static int odds;

  static void inFinally(int used, boolean isOdd) {
    Size size = new Size(used, 1);
    LOCKED[0] = true;
    try {
      total += used;
    } finally {
      if (isOdd) odds++;
      total += size.spare();
      LOCKED[0] = false;
    }
  }

  static void beforeTry(int used, boolean isOdd) {
    Size size = new Size(used, 1);
    LOCKED[1] = true;
    if (isOdd) odds++;
    try {
      total += size.spare();
    } finally {
      LOCKED[1] = false;
    }
  }

  static void merged(int used, boolean isOdd) {
    Size size = used % 8 < 4 ? new Size(used, 1) : new Size(used, 2);
    LOCKED[2] = true;
    try {
      if (isOdd) odds++;
      total += size.spare();
    } finally {
      LOCKED[2] = false;
    }
  }

  /** The object is the caller's, and the handler is in what it inlines. */
  static void inCallee(int used, boolean isOdd) {
    Size size = new Size(used, 1);
    locking(isOdd);
    total += size.spare();
  }

  static void locking(boolean isOdd) {
    LOCKED[3] = true;
    try {
      if (isOdd) odds++;
    } finally {
      LOCKED[3] = false;
    }
  }

  static void fill() {
    try {
      while (true) last = new Object[] {last};
    } catch (OutOfMemoryError isFull) {
      // That was the aim.
    }
  }

  static void use(int way, int used, boolean isOdd) {
    try {
      if (way == 0) inFinally(used, isOdd);
      else if (way == 1) beforeTry(used, isOdd);
      else if (way == 2) merged(used, isOdd);
      else inCallee(used, isOdd);
    } catch (OutOfMemoryError beforeTheLock) {
      // Plain java may fail there too.
    }
  }

  public static void main(String[] args) throws Exception {
    for (int i = 4 * Integer.parseInt(args[0]); i > 0; i--) use(i % 4, i, false);
    System.in.read();
    boolean fills = args[1].equals("full");
    for (int way = 0; way < 4; way++) {
      if (fills) fill();
      use(way, way, fills);
    }
    last = null;
    System.out.println("locked: " + java.util.Arrays.toString(LOCKED));
  }
}
