package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/**
 * Reads the exit's status from the stack of the thread that starts the shutdown hooks. In the JDK's
 * class {@code Shutdown}, either {@code exit(int)} or {@code shutdown()} has called {@code
 * runHooks()}. It loads no class, and needs no heap.
 */
public final class ExitCall {
  /** In place of a status, if the last of the service's threads has ended. */
  public static final long AFTER_MAIN = 1L << 32;

  public static final long UNKNOWN = 2L << 32;

  private static final long READ = read();

  private ExitCall() {}

  /** The argument of {@code System.exit}, or one of the two constants. */
  public static long status() {
    return Native.run(READ, null, null, 0, 0);
  }

  private static long read() {
    Class<?> shutdown = Class.forName(Object.class.getModule(), "java.lang.Shutdown");
    Word holder = Word.of(Raw.UNSAFE.getLong(shutdown, VmClass.KLASS));
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word frame = p.call(Unexported.JVMTI_ENV_BASE_FRAME_AT_DEPTH, vm.thread, Word.ZERO);
    Label search = p.here();
    Word pool = p.load(bodyOf(p, frame), "ConstMethod::_constants");
    p.set(frame, p.call(Unexported.VFRAME_JAVA_SENDER, frame));
    vm.giveIfZero(frame, Word.of(UNKNOWN));
    Word its = p.load(pool, "ConstantPool::_pool_holder");
    p.jumpIf(its, Test.UNEQUAL, holder, search);

    long parameters = VmTables.offset("ConstMethod::_size_of_parameters");
    vm.giveIfZero(p.load(bodyOf(p, frame), parameters, 2), Word.of(AFTER_MAIN));
    Word locals = ask(p, frame, Unexported.INTERPRETED_VFRAME_LOCALS);
    vm.give(p.withSign(p.call(Unexported.STACK_VALUE_COLLECTION_INT_AT, locals, Word.ZERO)));
    return vm.finish();
  }

  private static Word bodyOf(Procedure p, Word frame) {
    Word method = ask(p, frame, Unexported.INTERPRETED_VFRAME_METHOD);
    return MethodWords.bodyOf(p, method);
  }

  /** A compiled frame has its own function where an interpreted one has this. */
  private static Word ask(Procedure p, Word frame, String function) {
    long slot = Detours.slotOf(Unexported.INTERPRETED_VFRAME_VTABLE, function);
    return p.call(p.load(p.load(frame, 0), slot), frame);
  }
}
