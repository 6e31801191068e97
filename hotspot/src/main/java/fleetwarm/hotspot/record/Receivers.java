package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmFlags;

/**
 * The hook through which C2 sees the receivers of a call or a cast: the most frequent first, and
 * without the rare ones and our own, which count as "others". Each class that C2 has used is
 * claimed, so a rare one would keep the code out of an instance until that has met it too.
 *
 * <p>Such a record is a header, the count of others, and rows of a class and its count.
 */
public final class Receivers {
  private static final int OTHERS = 8;
  private static final int ROWS = OTHERS + Long.BYTES * Unpublished.RECORD_CELLS_BEFORE_ROWS;
  private static final int ROW = 16;
  private static final int COUNT = 8;
  private static final int BYTES = ROWS + ROW * (int) VmFlags.get("TypeProfileWidth");

  /** C2's handle on a record has its address here. */
  private static final int RECORD = Unpublished.PROFILE_VIEW_RECORD;

  /** A receiver is rare below one in 2 to the power of this, unless there are only two. */
  private static final int RARE_BITS = 4;

  private static final long LOADER = VmTables.offset("Klass::_class_loader_data");

  private Receivers() {}

  /** Code is right without the hook too, so a JVM that is built otherwise goes without. */
  public static void install() {
    if (BYTES <= ROWS + 2 * ROW) {
      return;
    }
    try {
      if (Hook.RECEIVER_PROFILE.isEmpty()) {
        // Their number, a place and a class for each argument, and a class for the result.
        int types = Long.BYTES * (2 + 2 * (int) VmFlags.get("TypeProfileArgsLimit"));
        override(Unexported.CI_CAST_VTABLE, Unexported.CI_CAST_TRANSLATE, BYTES);
        override(Unexported.CI_CALL_VTABLE, Unexported.CI_CALL_TRANSLATE, BYTES);
        override(
            Unexported.CI_TYPED_CALL_VTABLE, Unexported.CI_TYPED_CALL_TRANSLATE, BYTES + types);
      } else {
        long original = Detours.callee(Hook.RECEIVER_PROFILE);
        new Detours().redirect(Hook.RECEIVER_PROFILE, translating(original, BYTES));
      }
    } catch (UnsupportedJvm builtOtherwise) {
      // Its entries only have more claims.
    }
  }

  /** For a JVM whose kinds of record have each inlined the function that they share. */
  private static void override(String table, String function, int bytes) {
    Detours.override(table, function, translating(Libjvm.symbol(function), bytes));
  }

  /** All receivers of a record, with the others. */
  private static Word totalOf(Procedure p, Word record) {
    Word total = p.load(record, OTHERS, 4);
    for (int row = ROWS; row < BYTES; row += ROW) {
      p.set(total, p.add(total, p.load(record, row + COUNT, 4)));
    }
    return total;
  }

  /** The VM's function gets an edited copy. C1 needs the rows as they are, to add to them. */
  private static long translating(long original, int bytes) {
    Procedure p = new Procedure();
    Label forC1 = p.label();
    Word view = p.argument(0);
    Word source = p.argument(1);
    Word thread = p.call(Unexported.THREAD_LOCAL_STORAGE_THREAD);
    Word queue = p.load(thread, Unpublished.COMPILER_THREAD_QUEUE);
    p.jumpIf(queue, Test.UNEQUAL, p.load(Word.of(Steering.QUEUE), 0), forC1);
    Word copy = p.buffer(bytes);
    for (int at = 0; at < bytes; at += Long.BYTES) {
      p.store(copy, at, p.load(p.load(source, RECORD), at));
    }
    sort(p, copy);
    dropRare(p, copy);
    p.call(
        Native.function("memcpy"),
        p.add(p.load(view, RECORD), OTHERS),
        p.add(copy, OTHERS),
        Word.of(BYTES - OTHERS));
    if (bytes > BYTES) {
      // The handle of such a record has parts that point back to it. It is this thread's own.
      Word record = p.load(source, RECORD);
      p.store(source, RECORD, copy);
      p.call(original, view, source);
      p.store(source, RECORD, record);
      p.give(Word.ZERO);
    } else {
      Word handle = p.buffer(2 * Long.BYTES);
      p.store(handle, 0, p.load(source, 0));
      p.store(handle, RECORD, copy);
      p.give(p.call(original, view, handle));
    }
    p.mark(forC1);
    p.give(p.call(original, view, source));
    return p.finish();
  }

  /** Rows without a class, and rows with one of ours, end up empty and last. */
  private static void sort(Procedure p, Word record) {
    Word ours = Word.of(Raw.word(VmClass.addressOf(Receivers.class) + LOADER));
    for (int row = ROWS; row < BYTES; row += ROW) {
      Label empty = p.label();
      Label next = p.label();
      Word klass = p.load(record, row);
      p.jumpIfZero(klass, empty);
      p.store(record, row + COUNT, p.or(p.load(record, row + COUNT, 4), Word.ONE));
      p.jumpIf(p.load(klass, LOADER), Test.UNEQUAL, ours, next);
      p.mark(empty);
      drop(p, record, row);
      p.mark(next);
    }
    Label pass = p.here();
    for (int row = ROWS; row + ROW < BYTES; row += ROW) {
      Label inOrder = p.label();
      p.jumpIf(
          p.load(record, row + COUNT), Test.NOT_BELOW, p.load(record, row + ROW + COUNT), inOrder);
      for (int at = row; at < row + ROW; at += Long.BYTES) {
        Word upper = p.load(record, at);
        p.store(record, at, p.load(record, at + ROW));
        p.store(record, at + ROW, upper);
      }
      p.jump(pass);
      p.mark(inOrder);
    }
  }

  private static void dropRare(Procedure p, Word record) {
    Label done = p.label();
    Label hasMore = p.label();
    p.jumpUnlessZero(p.load(record, OTHERS, 4), hasMore);
    p.jumpIfZero(p.load(record, ROWS + 2 * ROW), done);
    p.mark(hasMore);
    Word least = p.shift(totalOf(p, record), -RARE_BITS);
    for (int row = ROWS; row < BYTES; row += ROW) {
      Label frequent = p.label();
      p.jumpIf(p.load(record, row + COUNT), Test.NOT_BELOW, least, frequent);
      drop(p, record, row);
      p.mark(frequent);
    }
    // C2 takes a single row for the only receiver, whatever the count of others.
    p.jumpUnlessZero(p.load(record, ROWS + ROW), done);
    p.store(record, ROWS + ROW, p.load(record, ROWS));
    p.mark(done);
  }

  private static void drop(Procedure p, Word record, int row) {
    p.store(record, OTHERS, p.add(p.load(record, OTHERS), p.load(record, row + COUNT, 4)));
    p.store(record, row, Word.ZERO);
    p.store(record, row + COUNT, Word.ZERO);
  }
}
