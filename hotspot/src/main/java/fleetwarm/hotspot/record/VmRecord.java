package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.vm.VmProcedure;
import java.lang.ref.Reference;
import java.util.Objects;

/**
 * A cursor over the records of a profile, to which the service's threads write meanwhile. A record
 * is a header with a tag, and then cells: counts, rows of a receiver and its count, and the types
 * of a call's arguments and result. The other cells tell the VM where the next record is, and
 * nothing here reaches those.
 */
public final class VmRecord {
  /** The low bits of an argument's or a result's class. */
  public static final int TYPE_FLAGS = 3;

  public static final int SEVERAL_TYPES = 2;

  /** In place of the reason for an instruction's trap. */
  public static final int SEVERAL_REASONS = Integer.MAX_VALUE;

  private static final long FLAGS = VmTables.offset("DataLayout::_header._struct._flags");
  private static final long BCI = VmTables.offset("DataLayout::_header._struct._bci");
  private static final long TRAPS = VmTables.offset("DataLayout::_header._struct._traps");
  private static final int LAST_REASON = VmTables.constant("Deoptimization::Reason_RECORDED_LIMIT");
  private static final int WIDTH = (int) VmFlags.get("TypeProfileWidth");
  private static final long COUNT_CELLS = countCells();

  // Sets of tags.
  private static final int WITH_TYPES = tag("call_type") | tag("virtual_call_type");
  private static final int WITH_ROWS =
      tag("receiver_type") | tag("virtual_call") | tag("virtual_call_type");
  private static final int WITH_ONE_COUNT = tag("counter") | tag("jump") | WITH_TYPES | WITH_ROWS;
  private static final int BRANCH = tag("branch");
  private static final int SWITCH = tag("multi_branch");

  private final long end;
  private long at;
  private int cells = -1;
  private int kind;

  VmRecord(long start, long end) {
    at = start;
    this.end = end;
  }

  /** Moves to the first or the next record, and tells whether there is one. */
  public boolean next() {
    at = cell(cells);
    if (at >= end) {
      return false;
    }
    kind = 1 << Raw.u1(at);
    cells = (int) Native.run(COUNT_CELLS, null, null, at, 0);
    return true;
  }

  public int bci() {
    return Raw.u2(at + BCI);
  }

  public int sightings() {
    return Raw.u1(at + FLAGS) & Unpublished.RECORD_SIGHTINGS;
  }

  public void addSightings(int bits) {
    Raw.UNSAFE.getAndBitwiseOrByte(null, at + FLAGS, (byte) (bits & Unpublished.RECORD_SIGHTINGS));
  }

  /** Why compiled code has had to leave at this instruction, or 0. */
  public int trap() {
    return Raw.i4(at + TRAPS) & SEVERAL_REASONS;
  }

  public void addTrap(int reason) {
    if (reason != 0 && reason != trap()) {
      boolean isOnly = trap() == 0 && reason > 0 && reason <= LAST_REASON;
      Raw.UNSAFE.putInt(at + TRAPS, isOnly ? reason : SEVERAL_REASONS);
    }
  }

  /** With rows, the one count is of the receivers that have none. */
  public int counts() {
    return is(SWITCH) ? cells / 2 : is(BRANCH) ? 2 : is(WITH_ONE_COUNT) ? 1 : 0;
  }

  public int count(int index) {
    return countAt(countCell(index));
  }

  public void addCount(int index, long amount) {
    addAt(countCell(index), amount);
  }

  public int rows() {
    return is(WITH_ROWS) ? WIDTH : 0;
  }

  /** The address of a class that nothing keeps loaded, or 0. */
  public long receiver(int row) {
    return Raw.UNSAFE.getLongVolatile(null, receiverCell(row));
  }

  public int receiverCount(int row) {
    return countAt(receiverCell(row) + Long.BYTES);
  }

  /**
   * Counts a class, which the caller knows to be a possible receiver. If all rows are taken, the
   * rarest class joins the others.
   */
  public void addReceiver(Class<?> type, int count) {
    try {
      addReceiver(VmClass.addressOf(type), count);
    } finally {
      Reference.reachabilityFence(type);
    }
  }

  private void addReceiver(long klass, int count) {
    int best = 0;
    for (int row = 0; row < rows(); row++) {
      if (receiver(row) == klass) {
        addAt(receiverCell(row) + Long.BYTES, count);
        return;
      }
      best = weightOf(row) < weightOf(best) ? row : best;
    }
    if (rows() == 0 || weightOf(best) >= count) {
      addCount(0, count);
    } else {
      addCount(0, receiverCount(best));
      Raw.UNSAFE.putLongVolatile(null, receiverCell(best), klass);
      Raw.UNSAFE.putLong(receiverCell(best) + Long.BYTES, Math.min(count, mostPerCell()));
    }
  }

  boolean clearReceiver(int row, long klass) {
    return Raw.UNSAFE.compareAndSetLong(null, receiverCell(row), klass, 0);
  }

  /** Each argument has two cells, and the result one. */
  public int types() {
    return is(WITH_TYPES) ? (cells - firstTypeCell() + 1) / 2 : 0;
  }

  /** As a {@link #receiver}, with {@link #TYPE_FLAGS}. */
  public long type(int index) {
    return Raw.UNSAFE.getLongVolatile(null, typeCell(index));
  }

  public void addTypeFlags(int index, int flags) {
    Raw.UNSAFE.getAndBitwiseOrLong(null, typeCell(index), flags & TYPE_FLAGS);
  }

  /** A thread that found the cell empty on its second look would store a mix of two classes. */
  boolean blurType(int index, long type) {
    long blurred = (type & TYPE_FLAGS) | SEVERAL_TYPES;
    return Raw.UNSAFE.compareAndSetLong(null, typeCell(index), type, blurred);
  }

  private int weightOf(int row) {
    return receiver(row) == 0 ? -1 : receiverCount(row);
  }

  private long countCell(int index) {
    return cell(2 * Objects.checkIndex(index, counts()) + (is(SWITCH) ? 1 : 0));
  }

  private long receiverCell(int row) {
    return cell(Unpublished.RECORD_CELLS_BEFORE_ROWS + 2 * Objects.checkIndex(row, rows()));
  }

  private int firstTypeCell() {
    return (is(WITH_ROWS) ? Unpublished.RECORD_CELLS_BEFORE_ROWS + 2 * WIDTH : 1) + 1;
  }

  private long typeCell(int index) {
    return cell(Math.min(firstTypeCell() + 2 * Objects.checkIndex(index, types()) + 1, cells - 1));
  }

  private long cell(int index) {
    return at + Long.BYTES * (1L + index);
  }

  private boolean is(int tags) {
    return (kind & tags) != 0;
  }

  /** C2 adds up a record's counts in an {@code int}. */
  private int mostPerCell() {
    return VmProfile.MOST_COUNTED / cells;
  }

  private void addAt(long cell, long amount) {
    int count = countAt(cell);
    if (amount > 0 && count < mostPerCell()) {
      Raw.UNSAFE.putLong(cell, Math.min(count + amount, mostPerCell()));
    }
  }

  private static int countAt(long cell) {
    return Math.clamp(Raw.word(cell), 0, VmProfile.MOST_COUNTED);
  }

  private static int tag(String name) {
    return 1 << VmTables.constant("DataLayout::" + name + "_data_tag");
  }

  private static long countCells() {
    VmProcedure vm = new VmProcedure();
    vm.give(vm.code.call(Unexported.DATA_LAYOUT_CELL_COUNT, vm.a));
    return vm.finish();
  }
}
