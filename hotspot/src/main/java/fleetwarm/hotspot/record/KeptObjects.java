package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.MethodWords;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSymbol;

/**
 * Keeps C2 from removing an object that is alive while a method is under way that <em>cleans
 * up</em>: one with a handler that an {@code OutOfMemoryError} would reach. A frame that goes back
 * to the interpreter must first make its removed objects, and if the heap is full the VM drops it
 * with its handlers.
 *
 * <p>The whole method counts, since its {@code finally} and the call that takes its lock lie under
 * no handler.
 */
public final class KeptObjects {
  /** A spare bit among a method's flags. */
  private static final int MERGES_NONE = 1 << 22;

  private static final String[] ERRORS = {
    "Throwable", "Error", "VirtualMachineError", "OutOfMemoryError"
  };
  private static final int HANDLER_BYTES = 8;
  private static final int CAUGHT_CLASS = 6;
  private static final long CLEANS_UP = cleansUp();

  private KeptObjects() {}

  /** Only during a {@link Pause}. */
  static void install() {
    new Detours().redirect(Hook.REMOVABLE_OBJECT, removable());
  }

  public static boolean cleansUp(VmMethod method) {
    return Native.call(CLEANS_UP, method.address, 0, 0) != 0;
  }

  /** Has the method's later compiles keep all such objects. Tells whether that is news. */
  public static boolean insistIn(VmMethod method) {
    return method.addFlags(MERGES_NONE);
  }

  /**
   * C2 asks this with a list for the places where the object is alive. It first asks with none if
   * it would merge several objects into one removed one. It may then rely on the answer, so a
   * compile that has merged is left alone.
   */
  private static long removable() {
    Word lastThatMerged = Word.of(Native.newThreadKey(0));
    Procedure p = new Procedure();
    Label no = p.label();
    Label yes = p.label();
    Label hasPlaces = p.label();
    Word places = p.argument(2);
    long usual = Detours.callee(Hook.REMOVABLE_OBJECT);
    p.jumpIfZero(p.low(p.call(usual, p.argument(0), p.argument(1), places), 1), no);
    Word task = VmCompilers.taskAtHand(p);
    Word id = p.load(task, "CompileTask::_compile_id", 4);
    p.jumpUnlessZero(places, hasPlaces);
    Word flags = p.load(p.load(task, "CompileTask::_method"), VmMethod.FLAGS, 4);
    p.jumpUnlessZero(p.and(flags, MERGES_NONE), no);
    p.call(Native.function("pthread_setspecific"), lastThatMerged, id);
    p.jump(yes);

    p.mark(hasPlaces);
    p.jumpIf(p.call(Native.function("pthread_getspecific"), lastThatMerged), Test.EQUAL, id, yes);
    Word at = p.load(places, VmTables.offset("GrowableArray<int>::_data"));
    Word end = p.add(at, p.shift(p.load(places, 0, 4), 3));
    Label nextPlace = p.here();
    p.jumpIf(at, Test.NOT_BELOW, end, yes);
    Word state = p.load(p.load(at, 0), Unpublished.MAP_STATE);
    p.set(at, p.add(at, Long.BYTES));
    Label nextFrame = p.here();
    p.jumpIfZero(state, nextPlace);
    Word view = p.load(state, Unpublished.STATE_METHOD);
    p.set(state, p.load(state, Unpublished.STATE_CALLER));
    p.jumpIfZero(view, nextFrame);
    p.jumpIfZero(p.call(CLEANS_UP, p.load(view, Unpublished.CI_SUBJECT)), nextFrame);
    p.mark(no);
    p.give(Word.ZERO);
    p.mark(yes);
    p.give(Word.ONE);
    return p.finish();
  }

  private static long cleansUp() {
    Procedure p = new Procedure();
    Label yes = p.label();
    Label no = p.label();
    Word method = p.argument(0);
    Word body = MethodWords.bodyOf(p, method);
    Word left = p.low(p.call(Unexported.CONST_METHOD_EXCEPTION_TABLE_LENGTH, body), 2);
    p.jumpIfZero(left, no);
    Word handler = p.call(Unexported.CONST_METHOD_EXCEPTION_TABLE_START, body);
    Label next = p.here();
    Word caught = p.load(handler, CAUGHT_CLASS, 2);
    p.jumpIfZero(caught, yes);
    Word pool = MethodWords.poolOf(p, method);
    Word name = p.call(Unexported.CONSTANT_POOL_KLASS_NAME_AT, pool, caught);
    for (String error : ERRORS) {
      p.jumpIf(name, Test.EQUAL, Word.of(VmSymbol.intern("java/lang/".concat(error))), yes);
    }
    p.set(handler, p.add(handler, HANDLER_BYTES));
    p.set(left, p.add(left, -1));
    p.jumpUnlessZero(left, next);
    p.mark(no);
    p.give(Word.ZERO);
    p.mark(yes);
    p.give(Word.ONE);
    return p.finish();
  }
}
