package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmProcedure;

/**
 * How a method runs at one moment.
 *
 * @param level HotSpot's tier: 0 in the interpreter, 1 to 3 for C1, 4 for C2
 * @param calls in the interpreter and in code that profiles
 */
public record MethodState(int level, long calls) {
  /** In place of a level. */
  public static final int UNLOADED = -1;

  private static final long COUNTERS = VmTables.offset("Method::_method_counters");
  private static final long PROFILE = VmTables.offset("Method::_method_data");
  private static final long CALLS = VmTables.offset("MethodCounters::_invocation_counter");
  private static final long REPORT_MASK = VmTables.offset("MethodCounters::_invoke_mask");
  private static final long LEVEL = reading(Header.LEVEL, 1);
  private static final long COMPILE_ID = reading(Header.COMPILE_ID, 4);

  public static MethodState of(VmMethod method) {
    return new MethodState(levelOf(method.id()), callsOf(method));
  }

  public static long callsOf(VmMethod method) {
    long counters = Raw.UNSAFE.getLongVolatile(null, method.address + COUNTERS);
    long profile = Raw.UNSAFE.getLongVolatile(null, method.address + PROFILE);
    long calls = counters == 0 ? 0 : Raw.i4(counters + CALLS) >>> 1;
    return calls + (profile == 0 ? 0 : Raw.i4(profile + Unpublished.PROFILE_CALLS) >>> 1);
  }

  /** The same for a hook. */
  static Word callsOf(Procedure p, Word method) {
    Word calls = p.variable(Word.ZERO);
    for (long[] place : new long[][] {{COUNTERS, CALLS}, {PROFILE, Unpublished.PROFILE_CALLS}}) {
      Label none = p.label();
      Word counts = p.load(method, place[0]);
      p.jumpIfZero(counts, none);
      p.set(calls, p.add(calls, p.shift(p.load(counts, place[1], 4), -1)));
      p.mark(none);
    }
    return calls;
  }

  /**
   * After so many calls the interpreter first asks whether to compile a method, which goes by its
   * {@code CompileThresholdScaling}.
   */
  public static long callsPerReport(VmMethod method) {
    long counters = Raw.UNSAFE.getLongVolatile(null, method.address + COUNTERS);
    return counters == 0 ? 0 : (Raw.i4(counters + REPORT_MASK) >>> 1) + 1L;
  }

  /** Of the method with a {@link VmMethod#id}. */
  public static int levelOf(long id) {
    return (int) Native.run(LEVEL, null, null, id, 0);
  }

  /** HotSpot's number for that method's code, or 0 if it has none, or {@link #UNLOADED}. */
  public static int compileIdOf(long id) {
    return (int) Native.run(COMPILE_ID, null, null, id, 0);
  }

  public boolean isOptimized() {
    return level == Header.TOP_LEVEL;
  }

  /** Code can be freed at any safepoint, so Java must not read it. */
  private static long reading(long field, int bytes) {
    VmProcedure vm = new VmProcedure();
    Word method = vm.code.load(vm.a, 0);
    vm.giveIfZero(method, Word.of(UNLOADED));
    Word code = vm.code.load(method, VmMethod.CODE);
    vm.giveIfZero(code, Word.ZERO);
    vm.give(vm.code.load(code, field, bytes));
    return vm.finish();
  }
}
