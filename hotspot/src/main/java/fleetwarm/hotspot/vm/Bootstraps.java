package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/**
 * A constant pool's bootstrap methods: rows of shorts, and an index of them. JDK 25.0.3 has both in
 * one array, and 25.0.5 in two.
 */
final class Bootstraps {
  private static final long FIRST_ROW = VmTables.offset("Array<u2>::_data");
  private static final long ROWS;
  private static final long INDEX;
  private static final long FIRST_IN_INDEX;

  static {
    if (VmTables.has("ConstantPool::_operands")) {
      ROWS = VmTables.offset("ConstantPool::_operands");
      INDEX = ROWS;
      FIRST_IN_INDEX = FIRST_ROW;
    } else {
      long both = VmTables.offset("ConstantPool::_bsm_entries");
      ROWS = both + VmTables.offset("BSMAttributeEntries::_bootstrap_methods");
      INDEX = both + VmTables.offset("BSMAttributeEntries::_offsets");
      FIRST_IN_INDEX = VmTables.offset("Array<u4>::_data");
    }
  }

  private Bootstraps() {}

  static long rowAt(long pool, int row) {
    int start = Raw.i4(Raw.word(pool + INDEX) + FIRST_IN_INDEX + (long) Integer.BYTES * row);
    return Raw.word(pool + ROWS) + FIRST_ROW + (long) Short.BYTES * start;
  }
}
