package fleetwarm.hotspot.install;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.Vm;

/**
 * Fails each of the JVM's compiles that was under way at one of our discards, since its code may be
 * of the kind that was discarded. The JVM asks for it again. A thread compiles one method at a
 * time, so only its first compile to end after a discard can have begun before that.
 */
final class OvertakenCompiles {
  /** The number of the last compile that had been asked for by the latest discard. */
  private static final Word LAST_ASKED = Word.of(Raw.allocate(Long.BYTES));

  private static final Word DISCARDS = Word.of(Vm.DISCARDS);

  static {
    // Each thread has the count of discards as it was at the end of its last compile.
    Word key = Word.of(Native.newThreadKey(0));
    Procedure p = new Procedure();
    Label usual = p.label();
    Word discards = p.load(DISCARDS, 0);
    p.jumpIf(p.call(Native.function("pthread_getspecific"), key), Test.EQUAL, discards, usual);
    p.call(Native.function("pthread_setspecific"), key, discards);
    Word number = p.load(p.argument(1), "CompileTask::_compile_id", 4);
    p.jumpIf(p.load(LAST_ASKED, 0), Test.BELOW, number, usual);
    // The JVM does not hold a failure of this kind against the method.
    p.give(Word.of(Unpublished.DEPENDENCY_ON_CALL_SITE));
    p.mark(usual);
    p.passTo(Detours.callee(Hook.LAST_CHECK_OF_COMPILE));
    new Detours().redirect(Hook.LAST_CHECK_OF_COMPILE, p.finish());
  }

  private OvertakenCompiles() {}

  /** For a thread that holds the compile lock, as a compile does from its last check on. */
  static void countDiscard(Procedure p) {
    p.store(LAST_ASKED, 0, p.low(p.valueOf(Unexported.COMPILE_BROKER_COMPILATION_ID), 4));
    p.store(DISCARDS, 0, p.add(p.load(DISCARDS, 0), 1));
  }
}
