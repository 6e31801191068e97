package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.Symbols;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;

/**
 * What C2 would never do in this JVM: compile a huge method, or do what the user forbids by {@code
 * CompileCommand} or a compiler directive.
 */
public final class Exclusions {
  /** HotSpot's {@code HugeMethodLimit}, which only its debug builds let change. */
  private static final int MOST_BYTES =
      VmFlags.isOn("DontCompileHugeMethods") ? 8000 : Integer.MAX_VALUE;

  /** {@code mov [rdi + OFFSET], al}. */
  private static final int STORE_BYTE = 0x8788;

  private static final long RELEASE = Libjvm.symbol(Unexported.DIRECTIVES_STACK_RELEASE);
  private static final long IS_EXCLUDED = isExcluded();
  private static final long CONTROLS_INTRINSICS = controlsIntrinsics();
  private static final long FORBIDS_INLINING = forbidsInlining();

  /** HotSpot's {@code InlineMatcher::dont_inline}. */
  private static final int NEVER_INLINE = Unpublished.MATCHER_NEVER_INLINES;

  private Exclusions() {}

  /** Tells whether the user has turned an intrinsic off or on for this method, and not for all. */
  public static boolean changesIntrinsics(VmMethod compiled) {
    return Native.run(CONTROLS_INTRINSICS, null, null, compiled.address, 0) != 0;
  }

  /** Tells whether the user keeps any of the first so many methods from being inlined in one. */
  public static boolean forbidsInlining(VmMethod compiled, long[] addresses, int count) {
    return Native.run(FORBIDS_INLINING, addresses, null, compiled.address, count) != 0;
  }

  public static boolean has(VmMethod method) {
    return method.codeSize() > MOST_BYTES
        || Native.run(IS_EXCLUDED, null, null, method.address, 0) != 0;
  }

  private static long isExcluded() {
    VmProcedure vm = new VmProcedure();
    Word directives = directivesOf(vm);
    Word excluded = vm.code.load(directives, offsetOfExclusion(), 1);
    vm.code.call(RELEASE, directives);
    vm.give(excluded);
    return vm.finish();
  }

  /** Where the description has none, the setter of that directive tells it. */
  private static int offsetOfExclusion() {
    if (Unpublished.DIRECTIVE_EXCLUDE != Description.NO_NUMBER) {
      return Unpublished.DIRECTIVE_EXCLUDE;
    }
    Symbols.Symbol setter = Symbols.find(Unexported.DIRECTIVE_SET_SET_EXCLUDE);
    for (long at = setter.address(); at < setter.address() + setter.size(); at++) {
      if (Raw.u2(at) == STORE_BYTE) {
        return Raw.i4(at + 2);
      }
    }
    throw new UnsupportedJvm("its compiler directives are not built as expected");
  }

  /** The JVM's own flags are in the default directives too, and are part of the build. */
  private static long controlsIntrinsics() {
    long isOff = Libjvm.symbol(Unexported.DIRECTIVE_SET_IS_INTRINSIC_DISABLED);
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Label done = p.label();
    Word directives = directivesOf(vm);
    Word usual =
        p.call(
            Unexported.DIRECTIVES_STACK_GET_DEFAULT_DIRECTIVE,
            Word.of(VmSettings.optimizingCompiler()));
    Word id = p.variable(Word.ZERO);
    p.jumpIf(directives, Test.EQUAL, usual, done);
    // All that C2 can put in place of a call come before the VM's adapters.
    p.set(id, Word.of(VmTables.constant("vmIntrinsics::_invokeBasic")));
    Label next = p.here();
    p.set(id, p.add(id, -1));
    p.jumpIfZero(id, done);
    Word isOffHere = p.low(p.call(isOff, directives, id), 1);
    p.jumpIf(isOffHere, Test.EQUAL, p.low(p.call(isOff, usual, id), 1), next);
    p.mark(done);
    p.call(RELEASE, usual);
    p.call(RELEASE, directives);
    vm.give(id);
    return vm.finish();
  }

  private static long forbidsInlining() {
    long byDirective = Libjvm.symbol(Unexported.INLINE_MATCHER_MATCH);
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Label done = p.label();
    Word directives = directivesOf(vm);
    Word matchers = p.load(directives, Unpublished.DIRECTIVE_INLINE_MATCHERS);
    Word left = p.variable(p.add(vm.b, 1));
    Label next = p.here();
    p.set(left, p.add(left, -1));
    p.jumpIfZero(left, done);
    Word method =
        vm.handleOf(p.load(p.add(p.load(vm.one, 0), p.shift(left, 3)), Raw.LONGS - Long.BYTES));
    p.jumpUnlessZero(p.low(p.call(Unexported.COMPILER_ORACLE_SHOULD_NOT_INLINE, method), 1), done);
    p.jumpIfZero(matchers, next);
    p.jumpIfZero(p.low(p.call(byDirective, matchers, method, Word.of(NEVER_INLINE)), 1), next);
    p.mark(done);
    p.call(RELEASE, directives);
    vm.give(left);
    return vm.finish();
  }

  /** Those for compiling the procedure's first method. They must be released. */
  private static Word directivesOf(VmProcedure vm) {
    return vm.code.call(
        Unexported.DIRECTIVES_STACK_GET_MATCHING_DIRECTIVE,
        vm.handleOf(vm.a),
        Word.of(VmSettings.optimizingCompiler()));
  }
}
