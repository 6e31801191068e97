package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;

/**
 * The methods that C2 would never compile in this JVM: huge ones, and those that the user keeps it
 * off by {@code CompileCommand} or a compiler directive.
 */
public final class Exclusions {
  /** HotSpot's {@code HugeMethodLimit}, which only its debug builds let change. */
  private static final int MOST_BYTES =
      VmFlags.isOn("DontCompileHugeMethods") ? 8000 : Integer.MAX_VALUE;

  private static final long IS_EXCLUDED = isExcluded();

  private Exclusions() {}

  public static boolean has(VmMethod method) {
    return method.codeSize() > MOST_BYTES
        || Native.run(IS_EXCLUDED, null, null, method.address, 0) != 0;
  }

  private static long isExcluded() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word directives =
        p.call(
            Libjvm.symbol(
                "_ZN15DirectivesStack20getMatchingDirectiveERK12methodHandleP16AbstractCompiler"),
            vm.handleOf(vm.a),
            Word.of(VmSettings.optimizingCompiler()));
    Word excluded = p.load(directives, Unpublished.DIRECTIVE_EXCLUDE, 1);
    p.call(Libjvm.symbol("_ZN15DirectivesStack7releaseEP12DirectiveSet"), directives);
    vm.give(excluded);
    return vm.finish();
  }
}
