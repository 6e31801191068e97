package fleetwarm.hotspot.install;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.vm.VmProcedure;

/** All the code that this JVM has ever taken from the cache, whichever receiver installed it. */
public final class SharedCode {
  private static final long DROP = drop();

  private SharedCode() {}

  /**
   * Returns once none of it takes a call, and each frame that ran it goes on in the interpreter.
   * The JVM may then compile its methods as if they had never had any.
   */
  public static void dropAll() {
    InliningBans.liftAll();
    Native.run(DROP, null, null, 0, 0);
  }

  private static long drop() {
    VmProcedure vm = new VmProcedure();
    vm.code.call(Reliances.discarder(), Word.of(Reliances.ANY));
    return vm.finish();
  }
}
