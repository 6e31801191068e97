package fleetwarm.hotspot.install;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmProcedure;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Things to wait for, off the heap. The VM reports no events that are cheap to hear, so a procedure
 * looks at all rows, for a few nanoseconds each, and moves those that are due to the end.
 */
abstract class Lookout {
  /** A row has a word for its subject, then the caller's number and one more {@code int}. */
  static final int NUMBER = 8;

  static final int DETAIL = 12;
  private static final int ROW = 16;

  private long rows;
  private int capacity;
  private int size;
  private int due;

  public final int size() {
    return size;
  }

  /** Forgets all rows. */
  public final void clear() {
    Raw.UNSAFE.freeMemory(rows);
    rows = 0;
    capacity = 0;
    size = 0;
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
  }

  /** Runs a procedure from {@link Looking}, and returns how many rows are due. They are removed. */
  final int look(long procedure, @Nullable Object argument) {
    long end = rows + (long) ROW * size;
    due = size == 0 ? 0 : (int) ((end - Native.run(procedure, argument, null, rows, end)) / ROW);
    size -= due;
    return due;
  }

  /** Assembles the loop over the rows, around a test that jumps to one of two labels. */
  static final class Looking {
    final VmProcedure vm = new VmProcedure();
    final Word row = vm.a;
    final Label due = vm.code.label();
    final Label notDue = vm.code.label();
    private final Label loop = vm.code.here();

    Looking() {
      vm.giveIfZero(vm.code.subtract(vm.b, row), vm.b);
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
