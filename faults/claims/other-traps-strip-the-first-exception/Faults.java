import java.util.Arrays;

/**
 * Each method has a handler, a step at which C2 bets on the seeder's traffic, and a step that can
 * fault. To the JVM a lost bet and the fault are traps of one kind.
 */
public class Faults {
  static final Object[] TEXTS = new String[4];
  static final Object[] THINGS = new Object[4];
  static final int[] SHORT = new int[2];
  static final int[] LONG = new int[9];
  static RuntimeException caught;
  static long sum;

  static void tryCast(Object usual, Object faulty) {
    try {
      sum += usual instanceof Number ? 1 : 2;
      sum += ((String) faulty).length();
    } catch (ClassCastException e) {
      caught = e;
    }
  }

  static void tryStore(Object[] usual, Object[] faulty) {
    try {
      usual[0] = "text";
      faulty[1] = SHORT;
    } catch (ArrayStoreException e) {
      caught = e;
    }
  }

  static void tryRange(int[] usual, int[] faulty) {
    try {
      sum += usual[0];
      if (usual.length > 8) sum += usual[1] + usual[8];
      sum += faulty[3];
    } catch (ArrayIndexOutOfBoundsException e) {
      caught = e;
    }
  }

  /** Both traps are at one instruction. */
  static void tryNull(Object usual, Object[] faulty) {
    try {
      faulty[2] = usual;
    } catch (NullPointerException e) {
      caught = e;
    }
  }

  static void tryAfterAnother(Object usual, int[] faulty, int index) {
    try {
      sum += usual instanceof Integer ? 1 : 2;
      sum += faulty[index];
    } catch (RuntimeException e) {
      caught = e;
    }
  }

  static void tryOthers(int kind, boolean faults) {
    try {
      switch (kind) {
        case 5 -> sum += 100 / (faults ? 0 : kind);
        default -> sum += Arrays.equals(SHORT, LONG) ? 1 : (faults ? null : LONG).length;
      }
    } catch (RuntimeException e) {
      caught = e;
    }
  }

  static void call(int kind, boolean isOdd, boolean faults) {
    switch (kind) {
      case 0 -> tryCast(isOdd ? "text" : (Object) 1, faults ? SHORT : "text");
      case 1 -> tryStore(isOdd ? TEXTS : THINGS, faults ? TEXTS : THINGS);
      case 2 -> tryRange(isOdd ? SHORT : LONG, faults ? SHORT : LONG);
      case 3 -> tryNull(isOdd ? null : "text", faults ? null : TEXTS);
      case 4 -> tryAfterAnother(isOdd ? null : (Object) 1, faults ? null : LONG, 3);
      default -> tryOthers(kind, faults);
    }
  }

  public static void main(String[] arguments) throws Exception {
    for (int i = 0; i < 15; i++) call(i % 5, false, false);
    System.in.read();
    boolean seeds = arguments[0].equals("seed");
    if (!seeds) tryAfterAnother(1, SHORT, 3);
    for (int round = 0; round < 50; round++) {
      for (int i = 0; i < 100_000; i++) call(i % 5, !seeds && i % 4 == 0, false);
      Thread.sleep(10);
    }
    for (int kind = 0; kind < 5 && arguments[0].equals("first"); kind++) {
      call(kind, false, true);
      System.out.println(caught + ", with " + caught.getStackTrace().length + " frames");
    }
    for (int kind = 0; kind < 7 && arguments[0].equals("often"); kind++) {
      long endNs = System.nanoTime() + 40_000_000_000L;
      do {
        for (int i = 0; i < 64; i++) call(kind, false, i == 63);
      } while (caught.getStackTrace().length > 0 && System.nanoTime() < endNs);
      System.out.println(caught.getClass() + " has " + caught.getStackTrace().length + " frames");
    }
  }
}
