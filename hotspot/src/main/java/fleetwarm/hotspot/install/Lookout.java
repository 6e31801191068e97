package fleetwarm.hotspot.install;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmProcedure;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Things to wait for, off the heap. A procedure goes over the rows, and moves those that are due to
 * the end. To test a row takes several misses of the processor's cache, so it passes over those of
 * which {@link VmEvents} has heard nothing.
 */
abstract class Lookout {
  /** A row has a word for its subject, the caller's number, one more {@code int}, and a slot. */
  static final int NUMBER = 8;

  static final int DETAIL = 12;
  private static final int SLOT = 16;
  private static final int ROW = 24;

  /** So often it tests all rows, for the events that no hook has heard. */
  private static final long SWEEP_NS = 2_000_000_000;

  /** Or less often if there are thousands, up to this. */
  private static final long LONGEST_SWEEP_NS = 10_000_000_000L;

  private static final long SWEEP_NS_PER_ROW = 1_000_000;

  /** The time of the last look, in a form that the procedure can take. */
  private final long[] since = new long[1];

  private long sweptNs = System.nanoTime();
  private long rows;
  private int capacity;
  private int size;
  private int due;

  /** The rows behind these have come since the last look. */
  private int seen;

  public final int size() {
    return size;
  }

  /** Forgets all rows. */
  public final void clear() {
    Raw.UNSAFE.freeMemory(rows);
    rows = 0;
    capacity = 0;
    size = 0;
    seen = 0;
    due = 0;
  }

  /** The number of a row that the last look found due. Read them all before adding a row. */
  public final int number(int index) {
    return Raw.i4(dueRow(index) + NUMBER);
  }

  final long dueRow(int index) {
    return rows + (long) ROW * (size + Objects.checkIndex(index, due));
  }

  final void add(long subject, int number, int detail) {
    if (size == capacity) {
      capacity = 2 * capacity + 64;
      rows = Raw.UNSAFE.reallocateMemory(rows, (long) ROW * capacity);
    }
    long row = rows + (long) ROW * size++;
    due = 0;
    Raw.UNSAFE.putLong(null, row, subject);
    Raw.UNSAFE.putLong(null, row + NUMBER, (long) detail << 32 | number);
    Raw.UNSAFE.putLong(null, row + SLOT, VmEvents.ALWAYS);
  }

  /** If not, a look tests only the new rows. */
  boolean mayHaveEventsSince(long time) {
    return true;
  }

  /** Runs a procedure from {@link Looking}, and returns how many rows are due. They are removed. */
  final int look(long procedure, @Nullable Object argument) {
    long end = rows + (long) ROW * size;
    long nowNs = System.nanoTime();
    long sweepNs = Math.max(SWEEP_NS, Math.min(SWEEP_NS_PER_ROW * size, LONGEST_SWEEP_NS));
    if (!VmEvents.areHeard() || nowNs - sweptNs >= sweepNs) {
      since[0] = 0;
      sweptNs = nowNs;
    }
    long time = VmEvents.tick();
    long start = since[0] == 0 || mayHaveEventsSince(since[0]) ? rows : rows + (long) ROW * seen;
    due =
        start == end ? 0 : (int) ((end - Native.run(procedure, argument, since, start, end)) / ROW);
    since[0] = start == rows ? time : since[0];
    size -= due;
    seen = size;
    return due;
  }

  /** Assembles the loop over the rows, around a test that jumps to one of two labels. */
  static final class Looking {
    final VmProcedure vm = new VmProcedure();
    final Word row = vm.a;
    final Label due = vm.code.label();
    final Label notDue = vm.code.label();
    private final Word since = vm.code.load(vm.code.load(vm.other, 0), Raw.LONGS);
    private final Label loop = vm.code.here();

    Looking() {
      Procedure p = vm.code;
      vm.giveIfZero(p.subtract(vm.b, row), vm.b);
      p.jumpIf(VmEvents.timeIn(p, p.load(row, SLOT)), Test.BELOW, since, notDue);
    }

    /** From now on the row is tested only after an event in this slot of {@link VmEvents}. */
    void heed(Word slot) {
      vm.code.store(row, SLOT, slot);
    }

    long finish() {
      Procedure p = vm.code;
      p.mark(notDue);
      p.set(row, p.add(row, ROW));
      p.jump(loop);
      p.mark(due);
      p.set(vm.b, p.add(vm.b, -ROW));
      for (int at = 0; at < ROW; at += Long.BYTES) {
        Word word = p.load(row, at);
        p.store(row, at, p.load(vm.b, at));
        p.store(vm.b, at, word);
      }
      p.jump(loop);
      return vm.finish();
    }
  }
}
