import java.lang.reflect.Field;
import java.util.function.IntUnaryOperator;
import java.util.zip.CRC32;
import sun.misc.Unsafe;

/** The public methods' code holds each kind of address that differs between processes. */
class Patches {
  record Pair(int left, int right) {}

  static final class Cell {
    Object value;
  }

  static final Unsafe UNSAFE = unsafe();

  static Object kept;
  static boolean rare;
  static Cell[] old = new Cell[64];
  static IntUnaryOperator[] steps = {i -> i + 1, i -> i * 3, i -> -i, i -> i ^ 9};
  static Object[] things = {
    "text", 1, 2L, 3.0, 'c', 4f, (short) 5, (byte) 6, true, new int[0], new Object(), new long[0]
  };

  static {
    for (int i = 0; i < old.length; i++) {
      old[i] = new Cell();
      old[i].value = new long[] {i};
    }
    System.gc();
  }

  static Unsafe unsafe() {
    try {
      Field field = Unsafe.class.getDeclaredField("theUnsafe");
      field.setAccessible(true);
      return (Unsafe) field.get(null);
    } catch (ReflectiveOperationException e) {
      throw new AssertionError(e);
    }
  }

  /** Makes code leave for the interpreter. */
  static int arm(int i) {
    rare = true;
    return 0;
  }

  public static int codeHeader(int i) {
    return i * 7 + 1;
  }

  public static Object allocation(int i) {
    return new Pair(i, -i);
  }

  public static boolean exactClass(int i) {
    return things[i % things.length] instanceof Long;
  }

  public static boolean metadata(int i) {
    return things[i % things.length] instanceof Number;
  }

  public static int metadataTable(int i) {
    return rare ? -i : i;
  }

  public static String object(int i) {
    return i % 2 == 0 ? "even" : "odd";
  }

  public static Object narrowObject(int i) {
    Cell cell = new Cell();
    cell.value = "stored";
    kept = cell;
    return keptApart();
  }

  static Object keptApart() {
    return ((Cell) kept).value;
  }

  /** Only the interpreter needs the text. */
  public static String objectTable(int i) {
    String text = "for the rare case";
    return rare ? text : null;
  }

  /** A table of jumps. */
  public static int ownAddress(int i) {
    return switch (i * 7 % 24) {
      case 0, 12 -> i + 3;
      case 1, 13 -> i * 5;
      case 2, 14 -> i ^ 77;
      case 3, 15 -> i >> 1;
      case 4, 16 -> i * i;
      case 5, 17 -> -i;
      case 6, 18 -> i & 85;
      case 7, 19 -> i | 34;
      case 8, 20 -> i << 3;
      case 9, 21 -> i / 3;
      case 10, 22 -> i % 11;
      default -> ~i;
    };
  }

  /** The allocations outgrow the thread's buffer. */
  public static int distance(int i) {
    kept = new byte[16_000 + i % 7];
    return i;
  }

  public static double libraryAddress(int i) {
    return System.nanoTime() == 0 ? 0 : i;
  }

  /** A class is found from an object by way of the VM's base address for classes. */
  public static Object classBase(int i) {
    return things[i % things.length].getClass();
  }

  /** Only an old object holds each young one, through several collections. */
  public static long cardTable(int i) {
    old[i & 63].value = new long[4000];
    return ((long[]) old[(i + 1) & 63].value)[0];
  }

  public static long regionShift(int i) {
    long[] young = new long[4000];
    young[0] = i;
    old[i & 63].value = young;
    return ((long[]) old[(i + 1) & 63].value)[0];
  }

  public static long crcTable(int i) {
    CRC32 sum = new CRC32();
    sum.update(i);
    return sum.getValue();
  }

  /** It asks a static of the VM whether an agent wants to hear of the allocation. */
  public static Object allocationFlag(int i) throws Throwable {
    return UNSAFE.allocateInstance(Pair.class);
  }

  public static int inlineCache(int i) {
    return steps[i & 3].applyAsInt(i) + things[i % 9].toString().length();
  }

  public static long stubAddress(int i) {
    double[] numbers = new double[40];
    for (int at = 0; at < numbers.length; at++) {
      numbers[at] = -Math.abs(at * 0.5 - i);
    }
    return Double.doubleToLongBits(Math.sin(numbers.clone()[i % 40]));
  }

  public static int monitor(int i) {
    synchronized (things) {
      things.notifyAll();
      return i;
    }
  }
}
