package fleetwarm.hotspot.packaging;

import fleetwarm.hotspot.machine.LoadedObject;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;

/**
 * The part of {@code heap.so} that tells whether a library may call the kernel by an instruction of
 * its own. Most large ones have that instruction's two bytes by chance, so it reads each function
 * that has them from its start. Any doubt counts as such a call.
 */
final class KernelCalls {
  private static final byte[] SYSCALL = {0x0F, 0x05};
  private static final int FIRST_CODE = 12; // DT_INIT
  private static final int LAST_CODE = 13; // DT_FINI

  private final SharedObject library;
  private final int pattern;
  private final int forms;
  private final int step;

  KernelCalls(SharedObject library) {
    this.library = library;
    pattern = library.addBytes(SYSCALL);
    forms = library.addBytes(Instructions.FORMS);
    step = library.addHidden(new Instructions().write());
  }

  /** Takes a {@code dl_phdr_info}, and gives 0 if that library makes none. */
  Procedure write() {
    Procedure p = new Procedure();
    Label may = p.label();
    Label none = p.label();
    LoadedObject object = new LoadedObject(p, p.argument(0));
    Word table = object.unwinding(may);
    Word segment = object.behindSegments();
    Label nextSegment = p.here();
    object.stepBack(segment, none);
    p.jumpIf(p.load(segment, 0, 4), Test.UNEQUAL, Word.of(LoadedObject.LOADED), nextSegment);
    p.jumpIfZero(p.and(object.flagsOf(segment), LoadedObject.RUNS), nextSegment);
    p.jumpIf(object.flagsOf(segment), Test.UNEQUAL, Word.of(LoadedObject.ONLY_CODE), may);
    Word at = object.startOf(segment);
    Word end = p.add(at, object.lengthOf(segment));
    leaveOutData(p, object, table, at, end);

    Label search = p.here();
    p.jumpIf(at, Test.NOT_BELOW, end, nextSegment);
    Word bytes = Word.of(SYSCALL.length);
    Word found =
        library.call(p, "memmem", at, p.subtract(end, at), library.address(p, pattern), bytes);
    p.jumpIfZero(found, nextSegment);
    p.set(at, LoadedObject.functionAround(p, table, found, p.variable(Word.ZERO), may));
    Label read = p.here();
    p.set(at, p.call(library.address(p, step), at, library.address(p, forms)));
    p.jumpIfZero(at, may);
    p.jumpIf(found, Test.NOT_BELOW, at, read);
    p.jump(search);
    p.mark(none);
    p.give(Word.ZERO);
    p.mark(may);
    p.give(Word.ONE);
    return p;
  }

  /**
   * Older linkers put constants and tables into the segment of the code. All the code then lies
   * between the library's first and last routine.
   */
  private static void leaveOutData(
      Procedure p, LoadedObject object, Word table, Word start, Word end) {
    Label unchanged = p.label();
    p.jumpIf(p.subtract(table, start), Test.NOT_BELOW, p.subtract(end, start), unchanged);
    Word first = object.routine(FIRST_CODE, unchanged);
    Word last = object.routine(LAST_CODE, unchanged);
    p.jumpIf(LoadedObject.functionAt(p, table, Word.ZERO), Test.BELOW, first, unchanged);
    Word lastIndex = p.add(LoadedObject.functionCount(p, table), -1);
    p.jumpIf(last, Test.BELOW, LoadedObject.functionAt(p, table, lastIndex), unchanged);
    p.jumpIf(first, Test.BELOW, start, unchanged);
    p.set(start, first);
    p.set(end, p.lesser(end, last));
    p.mark(unchanged);
  }
}
