package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.Stacks;
import fleetwarm.hotspot.vm.VmClass;

/**
 * The tripwire for a thread without a doubled stack: one that native code attaches, or a huge one.
 * {@code heap.so} has noted it by then, so no claim on doubled stacks holds again. The hooks
 * discard the shared code with large frames before that thread runs any Java. They run on that
 * thread, since a discard by its starter would wait for it for ever. Under G1, the first virtual
 * thread counts too, before it is made.
 */
final class NarrowThreads {
  private NarrowThreads() {}

  /** Takes the function of {@link Reliances#discarder}. */
  static void watch(Detours detours, long discard) {
    long areWide = Native.ownFunction("has_wide_stacks");
    if (areWide == 0 || Native.call(areWide, 0, 0, 0) == 0) {
      return;
    }
    Word isGone = Word.of(Raw.allocate(Long.BYTES));
    for (String hook : new String[] {Hook.THREAD_START, Hook.THREAD_ATTACH}) {
      Procedure p = new Procedure();
      Label done = p.label();
      p.jumpUnlessZero(p.or(p.call(areWide), p.load(isGone, 0)), done);
      p.call(discard, Word.of(Image.LARGE_FRAME));
      // Only now, for the sake of a second such thread.
      p.store(isGone, 0, Word.ONE);
      p.mark(done);
      p.passTo(Detours.callee(hook));
      detours.redirect(hook, p.finish());
    }
    if (Stacks.LIMITS_VIRTUAL_THREADS) {
      Procedure p = new Procedure();
      Label other = p.label();
      // That class's initializer registers its native methods.
      p.jumpIf(
          p.argument(0), Test.UNEQUAL, Word.of(VmClass.addressOf(Stacks.VIRTUAL_THREAD)), other);
      p.call(discard, Word.of(Image.LARGE_FRAME));
      p.mark(other);
      p.passTo(ForeignCode.registrar());
      ForeignCode.setRegistrar(p.finish());
    }
  }
}
