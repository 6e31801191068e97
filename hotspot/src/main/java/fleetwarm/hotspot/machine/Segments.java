package fleetwarm.hotspot.machine;

import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;

/**
 * Writes the code that changes a few bytes of a loaded library, for the agent and for {@code
 * heap.so}. Profilers take a library's extent from {@code /proc/self/maps}, and the kernel keeps a
 * page that has once been writable as a mapping of its own. So the whole segment is made writable
 * for the moment, and then gets its own access back.
 *
 * <p>All that the loader has sealed has been writable, and a profiler may have opened a part again
 * for good. There only the one page changes, and only if it must.
 */
public abstract class Segments {
  // What the procedure is asked: where to write what, and whether that has 0, 1, 4 or 8 bytes.
  public static final int ADDRESS = 0;
  public static final int VALUE = 8;
  public static final int WIDTH = 16;
  public static final int BYTES = 24;

  /** What {@code dl_iterate_phdr} gives if the procedure has written. */
  public static final int WRITTEN = 1;

  private static final int REFUSED = 2;

  private static final int PROTECT = 10;

  // A segment's types, and a flag.
  private static final Word LOADED = Word.of(LoadedObject.LOADED);
  private static final Word SEALED_ONCE_RELOCATED = Word.of(0x6474E552);
  private static final int IS_WRITTEN = 2;

  // A call of futex that wakes nobody and adds 0 to a word. It fails unless that is writable.
  private static final Word FUTEX = Word.of(202);
  private static final Word WAKE_AND_CHANGE = Word.of(0x85);
  private static final Word ADD_ZERO = Word.of(1 << 28);

  private final Procedure p = new Procedure();
  private final LoadedObject object = new LoadedObject(p, p.argument(0));
  private final Word request = p.argument(2);

  /** Calls a function of the C library's. */
  protected abstract Word call(Procedure p, String function, Word... values);

  /** Not 0 while more changes to code follow, the last of which gives it its access back. */
  protected Word keepsCodeOpen(Procedure p) {
    return Word.ZERO;
  }

  /** A visitor for {@code dl_iterate_phdr}, whose lock keeps two writers apart. */
  public final Procedure write() {
    Label elsewhere = p.label();
    Label sealed = p.label();
    Label open = p.label();
    Label writable = p.label();
    Label refused = p.label();
    Word address = p.load(request, ADDRESS);
    Word segment = around(address, elsewhere);
    Word flags = object.flagsOf(segment);
    Word first = object.startOf(segment);
    Word end = p.add(first, object.lengthOf(segment));
    p.jumpIf(p.load(segment, 0, 4), Test.UNEQUAL, LOADED, sealed);
    p.jumpUnlessZero(p.and(flags, IS_WRITTEN), writable);
    p.set(end, p.add(end, Native.PAGE - 1));
    p.jump(open);
    p.mark(sealed);
    p.set(first, p.and(address, -Native.PAGE));
    p.set(end, p.add(first, Native.PAGE));
    Word[] trial = {FUTEX, first, WAKE_AND_CHANGE, Word.ZERO, Word.ZERO, first, ADD_ZERO};
    p.jumpIf(call(p, "syscall", trial), Test.UNEQUAL, Word.of(-1), writable);

    p.mark(open);
    Word start = p.and(first, -Native.PAGE);
    Word length = p.subtract(p.and(end, -Native.PAGE), start);
    Word access =
        p.or(
            Word.of(Native.READ),
            p.multiply(p.and(flags, LoadedObject.RUNS), Word.of(Native.EXECUTE)));
    Word error = p.syscall(PROTECT, start, length, p.or(access, Word.of(Native.WRITE)));
    p.jumpUnlessZero(p.low(error, 4), refused);
    Label close = p.label();
    p.jumpIfZero(p.and(flags, LoadedObject.RUNS), close);
    p.jumpUnlessZero(keepsCodeOpen(p), writable);
    p.mark(close);
    store(address);
    p.syscall(PROTECT, start, length, access);
    p.give(Word.of(WRITTEN));
    p.mark(writable);
    store(address);
    p.give(Word.of(WRITTEN));
    p.mark(refused);
    p.give(Word.of(REFUSED));
    p.mark(elsewhere);
    p.give(Word.ZERO);
    return p;
  }

  private void store(Word address) {
    for (int width : new int[] {1, Integer.BYTES, Long.BYTES}) {
      Label other = p.label();
      p.jumpIf(p.load(request, WIDTH), Test.UNEQUAL, Word.of(width), other);
      p.store(address, 0, p.load(request, VALUE), width);
      p.mark(other);
    }
  }

  /**
   * Gives the header of the segment in which a {@code dl_phdr_info} has an address, or jumps. The
   * sealed part of a segment has a header too, which comes later in the list and is preferred.
   */
  private Word around(Word address, Label outside) {
    Label counts = p.label();
    Word segment = object.behindSegments();
    Label next = p.here();
    object.stepBack(segment, outside);
    Word type = p.load(segment, 0, 4);
    p.jumpIf(type, Test.EQUAL, LOADED, counts);
    p.jumpIf(type, Test.UNEQUAL, SEALED_ONCE_RELOCATED, next);
    p.mark(counts);
    Word inSegment = p.subtract(address, object.startOf(segment));
    p.jumpIf(inSegment, Test.NOT_BELOW, object.lengthOf(segment), next);
    return segment;
  }
}
