package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;

/** The JVM's {@code -XX} flags. */
public final class VmFlags {
  private static final long TABLE = Raw.word(VmTables.offset("JVMFlag::flags"));
  private static final long COUNT = Raw.word(VmTables.offset("JVMFlag::numFlags")) - 1;
  private static final int ROW = VmTables.sizeOf("JVMFlag");
  private static final long NAME = VmTables.offset("JVMFlag::_name");
  private static final long ADDRESS = VmTables.offset("JVMFlag::_addr");
  private static final long ORIGIN = VmTables.offset("JVMFlag::_flags");
  private static final long TYPE = VmTables.offset("JVMFlag::_type");

  /** The types, as the VM numbers them: bool, int, uint, four of 64 bits, double, two of text. */
  private static final int BOOL = Unpublished.FLAG_IS_BOOL;

  private static final int UINT = Unpublished.FLAG_IS_UINT;
  private static final int DOUBLE = Unpublished.FLAG_IS_DOUBLE;

  private static final int ORIGIN_MASK = Unpublished.FLAG_ORIGIN;
  private static final int DEFAULT = 0;
  private static final int ERGONOMIC = Unpublished.FLAG_IS_ERGONOMIC;
  private static final int WAS_GIVEN = Unpublished.FLAG_WAS_GIVEN;

  private static final int[] HEADS = heads();

  /** For each flag that we may change, where the VM has it. Its row then leads to a copy. */
  private static final long REAL_ADDRESSES = Raw.allocate(COUNT * Long.BYTES);

  private VmFlags() {}

  /** The value of a flag that is no text. False is 0. */
  public static long get(String name) {
    return numberAt(rowOf(name));
  }

  public static boolean isOn(String name) {
    return exists(name) && get(name) != 0;
  }

  public static boolean exists(String name) {
    return Make.LACKS_FLAGS.isEmpty() || !Make.LACKS_FLAGS.contains(" " + name + " ");
  }

  /** For a flag that we will change. Whoever asks the VM for it still gets the value it has now. */
  public static long addressOf(String name) {
    long row = rowOf(name);
    showAs(row, numberAt(row));
    return realAddressAt(row);
  }

  /** Only for flags that the VM reads anew each time. */
  public static void set(String name, long value) {
    long row = rowOf(name);
    long address = addressOf(name);
    switch (sizeAt(row)) {
      case 1 -> Raw.UNSAFE.putByteVolatile(null, address, (byte) value);
      case 4 -> Raw.UNSAFE.putIntVolatile(null, address, (int) value);
      default -> Raw.UNSAFE.putLongVolatile(null, address, value);
    }
  }

  public static void setUnlessGiven(String name, long value) {
    if (!isGiven(name)) {
      set(name, value);
    }
  }

  /** Whoever asks the VM for a flag gets this value, unless it is shown as another already. */
  public static void showAs(String name, long value) {
    showAs(rowOf(name), value);
  }

  private static synchronized void showAs(long row, long value) {
    if (Raw.word(placeOfRealAddress(row)) == 0) {
      long copy = Raw.allocate(Long.BYTES);
      Raw.UNSAFE.putLong(copy, value);
      Raw.UNSAFE.putLong(placeOfRealAddress(row), Raw.word(row + ADDRESS));
      Raw.UNSAFE.putLongVolatile(null, row + ADDRESS, copy);
    }
  }

  private static long realAddressAt(long row) {
    long shown = Raw.UNSAFE.getLongVolatile(null, row + ADDRESS);
    long real = Raw.word(placeOfRealAddress(row));
    return real != 0 ? real : shown;
  }

  private static long placeOfRealAddress(long row) {
    return REAL_ADDRESSES + (row - TABLE) / ROW * Long.BYTES;
  }

  /**
   * The flags that the user has set, by name. A text may be private, and a digest of one can be
   * guessed. So only those that bear on code count, which list the VM's intrinsics.
   */
  public static Map<String, String> given() {
    Map<String, String> given = new TreeMap<>();
    for (long row = TABLE; row < TABLE + COUNT * ROW; row += ROW) {
      if (isGivenAt(row)) {
        given.put(Raw.text(Raw.word(row + NAME)), textAt(row));
      }
    }
    return given;
  }

  public static boolean isGiven(String name) {
    return isGivenAt(rowOf(name));
  }

  private static boolean isGivenAt(long row) {
    int flags = Raw.i4(row + ORIGIN);
    int origin = flags & ORIGIN_MASK;
    return (origin != DEFAULT && origin != ERGONOMIC) || (flags & WAS_GIVEN) != 0;
  }

  static String text(String name) {
    return textAt(rowOf(name));
  }

  private static String textAt(long row) {
    int type = Raw.i4(row + TYPE);
    long value = numberAt(row);
    if (type > DOUBLE) {
      boolean namesIntrinsics = Raw.text(Raw.word(row + NAME)).endsWith("Intrinsic");
      return value == 0
          ? ""
          : namesIntrinsics ? Long.toHexString(Digest.of(Raw.text(value))) : "given";
    }
    return type == BOOL
        ? String.valueOf(value != 0)
        : type == DOUBLE ? Long.toHexString(value) : String.valueOf(value);
  }

  private static long numberAt(long row) {
    long address = realAddressAt(row);
    int size = sizeAt(row);
    return size == 1 ? Raw.u1(address) : size == 4 ? Raw.i4(address) : Raw.word(address);
  }

  private static int sizeAt(long row) {
    int type = Raw.i4(row + TYPE);
    return type == BOOL ? 1 : type <= UINT ? 4 : 8;
  }

  /** The first four letters rule out nearly all rows, so few names are read. */
  private static long rowOf(String name) {
    int head = Raw.UNSAFE.getInt(name.getBytes(StandardCharsets.ISO_8859_1), Raw.BYTES);
    for (int i = 0; i < HEADS.length; i++) {
      long row = TABLE + (long) i * ROW;
      if (HEADS[i] == head
          && Raw.u1(Raw.word(row + NAME) + 4) == name.charAt(4)
          && Raw.text(Raw.word(row + NAME)).equals(name)) {
        return row;
      }
    }
    throw new UnsupportedJvm("this JVM has no flag " + name);
  }

  private static int[] heads() {
    int[] heads = new int[(int) COUNT];
    for (int i = 0; i < heads.length; i++) {
      heads[i] = Raw.i4(Raw.word(TABLE + (long) i * ROW + NAME));
    }
    return heads;
  }
}
