package fleetwarm.hotspot.heritage;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.vm.VmMethod;

/** The hooks by which C2 decides as it did in the last release, though it starts much sooner. */
final class Foresight {
  /** A fifth of the JVM's usual thresholds for C2, as in its own rule. */
  private static final int CALLS = 1_000;

  private static final int CALLS_WITH_TURNS = 120;
  private static final int CALLS_AND_TURNS = 3_000;
  private static final int TURNS = 8_000;

  private Foresight() {}

  static void install() {
    Detours detours = new Detours();
    detours.redirect(Hook.MATURE_PROFILE, judging(Detours.callee(Hook.MATURE_PROFILE)));
    long size = sizing(Detours.callee(Hook.COMPILED_SIZE));
    detours.redirect(Hook.COMPILED_SIZE, size);
    detours.redirect(Hook.COMPILED_AT_ALL, askingForAny(size));
  }

  /**
   * A handle's forms inherit no profile, so C2 would call this method from them. Its allocation is
   * a call into the VM unless the class is a constant.
   */
  static void inlineAllocations(Vm vm) {
    Class<?> handles = vm.loaders.of(Object.class).asked("java/lang/invoke/DirectMethodHandle");
    VmMethod allocate =
        handles == null
            ? null
            : vm.classOf(handles)
                .method("allocateInstance", "(Ljava/lang/Object;)Ljava/lang/Object;");
    if (allocate != null) {
      allocate.addFlags(VmMethod.FORCE_INLINE);
    }
  }

  /** C2 would trust no profile while its thresholds are raised to hold it. */
  private static long judging(long original) {
    Procedure p = new Procedure();
    Label mature = p.label();
    Label usual = p.label();
    Word calls = p.shift(p.load(p.argument(0), Unpublished.PROFILE_CALLS, 4), -1);
    Word turns = p.shift(p.load(p.argument(0), Unpublished.PROFILE_TURNS, 4), -1);
    p.jumpIf(calls, Test.NOT_BELOW, Word.of(CALLS), mature);
    p.jumpIf(turns, Test.NOT_BELOW, Word.of(TURNS), mature);
    p.jumpIf(calls, Test.BELOW, Word.of(CALLS_WITH_TURNS), usual);
    p.jumpIf(p.add(calls, turns), Test.NOT_BELOW, Word.of(CALLS_AND_TURNS), mature);
    p.mark(usual);
    p.passTo(original);
    p.mark(mature);
    p.give(Word.ONE);
    return p.finish();
  }

  private static long askingForAny(long size) {
    Procedure p = new Procedure();
    Label none = p.label();
    p.jumpIfZero(p.call(size, p.argument(0)), none);
    p.give(Word.ONE);
    p.mark(none);
    p.give(Word.ZERO);
    return p.finish();
  }

  /**
   * C2 inlines no method whose code is large. Until one has code, that of the last release counts,
   * or callers that come first would grow far larger than they were. No size counts where it had
   * been inlined.
   */
  private static long sizing(long original) {
    Procedure p = new Procedure();
    Label usual = p.label();
    Label bySize = p.label();
    Label known = p.label();
    Word callee = p.load(p.argument(0), Unpublished.CI_SUBJECT);
    Word compiled = VmCompilers.methodAtHand(p);
    p.jumpIfZero(Marks.of(p, compiled, Marks.FRUGAL), usual);
    Word body = p.load(callee, VmTables.offset("Method::_constMethod"));
    Word bytecodes = p.load(body, VmTables.offset("ConstMethod::_code_size"), 2);
    p.jumpIf(Word.of(VmFlags.get("MaxInlineSize")), Test.NOT_BELOW, bytecodes, usual);
    p.give(Word.of(Marks.CODE_BYTES));
    p.mark(usual);
    p.jumpIfZero(Precedents.has(p, compiled, callee), bySize);
    p.give(Word.ONE);
    p.mark(bySize);
    Word bytes = p.low(p.call(original, p.argument(0)), 4);
    p.jumpUnlessZero(bytes, known);
    p.set(bytes, Marks.of(p, callee, Marks.CODE_BYTES));
    p.mark(known);
    p.give(bytes);
    return p.finish();
  }
}
