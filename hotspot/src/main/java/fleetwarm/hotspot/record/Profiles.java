package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmProcedure;

/**
 * Takes classes out of type profiles, while the service's threads write to them. A profile is a
 * series of records, each a header with a tag and then cells.
 */
public final class Profiles {
  private static final long PROFILE = VmTables.offset("Method::_method_data");
  private static final long DATA = VmTables.offset("MethodData::_data[0]");
  private static final long DATA_SIZE = VmTables.offset("MethodData::_data_size");
  private static final long COUNT_CELLS = countCells();

  /** A bit for each tag whose records start with a count, and then rows of a class and a count. */
  private static final int WITH_ROWS =
      1 << VmTables.constant("DataLayout::receiver_type_data_tag")
          | 1 << VmTables.constant("DataLayout::virtual_call_data_tag")
          | 1 << VmTables.constant("DataLayout::virtual_call_type_data_tag");

  private static final long ROW_CELLS = 1 + 2 * VmFlags.get("TypeProfileWidth");

  /** The low bits of an argument's or a result's class. */
  private static final int FLAGS = 3;

  private static final int UNKNOWN = 2;

  private Profiles() {}

  /**
   * If the classes come there again, C2 then calls their methods without naming them. Tells whether
   * the method's profile had any.
   */
  public static boolean forget(LongMap<Class<?>> classes, VmMethod method) {
    long profile = Raw.UNSAFE.getLongVolatile(null, method.address + PROFILE);
    if (profile == 0) {
      return false;
    }
    boolean found = false;
    long end = profile + DATA + Raw.i4(profile + DATA_SIZE);
    for (long at = profile + DATA; at < end; ) {
      long rowCells = (WITH_ROWS >> Raw.u1(at) & 1) == 0 ? 0 : ROW_CELLS;
      int cells = (int) Native.run(COUNT_CELLS, null, null, at, 0);
      at += Long.BYTES;
      for (int i = 0; i < cells; i++, at += Long.BYTES) {
        // No class lies lower. A count that equals a class's address is lost, which does no harm.
        long word = Raw.word(at);
        if (word > 0xFFFF && classes.get(word & ~FLAGS) != null) {
          // A thread that finds an argument's cell empty on its second look stores a mix of two
          // classes there. So only a receiver's row may become empty.
          long rest = i < rowCells ? 0 : (word & FLAGS) | UNKNOWN;
          found |= Raw.UNSAFE.compareAndSetLong(null, at, word, rest);
        }
      }
    }
    return found;
  }

  private static long countCells() {
    VmProcedure vm = new VmProcedure();
    vm.give(vm.code.call(Libjvm.symbol(Unexported.DATA_LAYOUT_CELL_COUNT), vm.a));
    return vm.finish();
  }
}
