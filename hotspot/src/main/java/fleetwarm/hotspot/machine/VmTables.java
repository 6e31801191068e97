package fleetwarm.hotspot.machine;

import fleetwarm.hotspot.jdk.Description.Published;
import fleetwarm.hotspot.jdk.Description.Unexported;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The tables in which HotSpot describes its own structures, for debuggers and for JVMCI. A row is
 * found by the first bytes of its name, as reading all names would cost a start milliseconds.
 */
public final class VmTables {
  private static final int CHAINS = 1021;
  private static final long FIELD_ROW = Native.exported("gHotSpotVMStructEntryArrayStride");
  private static final long TYPE = Native.exported("gHotSpotVMStructEntryTypeNameOffset");
  private static final long NAME = Native.exported("gHotSpotVMStructEntryFieldNameOffset");
  private static final long IS_STATIC = Native.exported("gHotSpotVMStructEntryIsStaticOffset");
  private static final long OFFSET = Native.exported("gHotSpotVMStructEntryOffsetOffset");
  private static final long ADDRESS = Native.exported("gHotSpotVMStructEntryAddressOffset");
  private static final VmTables FIELDS =
      new VmTables(Native.exported("gHotSpotVMStructs"), FIELD_ROW, NAME);
  private static final VmTables TYPES =
      new VmTables(
          Native.exported("gHotSpotVMTypes"), Native.exported("gHotSpotVMTypeEntryArrayStride"), 0);

  // An instance is one table.
  private final long start;
  private final long stride;
  private final long nameAt;

  /** For each hash of a name's first bytes a row, and for each row the next: all plus one. */
  private final int[] firsts = new int[CHAINS];

  private int[] links = new int[1024];

  private VmTables(long start, long stride, long nameAt) {
    this.start = start;
    this.stride = stride;
    this.nameAt = nameAt;
    int rows = 0;
    for (long name; (name = Raw.UNSAFE.getLong(null, start + rows * stride + nameAt)) != 0; ) {
      links = rows < links.length ? links : Arrays.copyOf(links, 2 * rows);
      int chain = (Raw.UNSAFE.getInt(null, name) & Integer.MAX_VALUE) % CHAINS;
      links[rows] = firsts[chain];
      firsts[chain] = ++rows;
    }
  }

  /** The offset of a field such as {@code Klass::_name}; for a static, its address. */
  public static long offset(String field) {
    long row = rowOf(field);
    if (row == 0) {
      int unpublished = Published.offsetOf(field);
      if (unpublished >= 0) {
        return unpublished;
      }
      row = rowOf(Published.renamed(field));
    }
    return Raw.word(require(row, field) + (Raw.i4(row + IS_STATIC) == 0 ? OFFSET : ADDRESS));
  }

  /** For a field that only some updates of a JDK have. */
  public static boolean has(String field) {
    return rowOf(field) != 0;
  }

  private static long rowOf(String field) {
    int colons = field.lastIndexOf("::");
    String type = field.substring(0, colons);
    String name = field.substring(colons + 2);
    long row = FIELDS.find(name, type);
    return row != 0 ? row : More.FIELDS.find(name, type);
  }

  public static int sizeOf(String type) {
    long size = Native.exported("gHotSpotVMTypeEntrySizeOffset");
    return Raw.i4(require(TYPES.find(type, type), type) + size);
  }

  public static int constant(String name) {
    long row = More.CONSTANTS.find(name, name);
    row = row != 0 ? row : More.LONG_CONSTANTS.find(name, name);
    row = row != 0 ? row : More.JVMCI_CONSTANTS.find(name, name);
    return Raw.i4(require(row, name) + Long.BYTES);
  }

  private static long require(long row, String name) {
    if (row == 0) {
      throw new UnsupportedJvm("this JVM's tables do not describe " + name);
    }
    return row;
  }

  /** Those that are not needed to call C. JVMCI's tables are there even while it is off. */
  private static final class More {
    static final long CONSTANT_ROW = Native.exported("gHotSpotVMIntConstantEntryArrayStride");
    static final VmTables CONSTANTS =
        new VmTables(Native.exported("gHotSpotVMIntConstants"), CONSTANT_ROW, 0);
    static final VmTables LONG_CONSTANTS =
        new VmTables(Native.exported("gHotSpotVMLongConstants"), CONSTANT_ROW, 0);
    static final VmTables JVMCI_CONSTANTS =
        new VmTables(Libjvm.symbol(Unexported.JVMCI_INT_CONSTANTS), CONSTANT_ROW, 0);
    static final VmTables FIELDS =
        new VmTables(Libjvm.symbol(Unexported.JVMCI_STRUCTS), FIELD_ROW, NAME);

    private More() {}
  }

  /** The row with a name of three letters or more, and with this in its first column; or 0. */
  private long find(String name, String first) {
    byte[] wanted = terminated(name);
    int chain = (Raw.UNSAFE.getInt(wanted, Raw.BYTES) & Integer.MAX_VALUE) % CHAINS;
    long found = 0;
    for (int next = firsts[chain]; next != 0; next = links[next - 1]) {
      long row = start + (next - 1) * stride;
      if (stands(wanted, Raw.word(row + nameAt))
          && stands(terminated(first), Raw.word(row + TYPE))) {
        found = row; // A chain ends with the table's first row of a name.
      }
    }
    return found;
  }

  private static byte[] terminated(String name) {
    return Arrays.copyOf(name.getBytes(StandardCharsets.ISO_8859_1), name.length() + 1);
  }

  private static boolean stands(byte[] name, long address) {
    for (int i = 0; i < name.length; i++) {
      if (Raw.UNSAFE.getByte(null, address + i) != name[i]) {
        return false;
      }
    }
    return true;
  }
}
