package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;

/**
 * What {@code Instrumentation.getAllLoadedClasses} gives. That prints a failed assertion on the
 * service's standard error if the heap has no room for the array.
 */
public final class LoadedClasses {
  private static final long LIST = list();

  private LoadedClasses() {}

  /** Call it, and keep what it gives, only during one of the {@link Holds}. */
  public static Class<?>[] all() {
    Class<?>[] all = (Class<?>[]) Native.fetch(LIST, Class.class, null, 0, 0);
    if (all == null) {
      throw new OutOfMemoryError("no memory for the list of classes");
    }
    return all;
  }

  /** What JNI throws stays pending, and so reaches the caller. */
  private static long list() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word jni = p.argument(0);
    Word countAt = p.buffer(Integer.BYTES);
    Word handlesAt = p.buffer(Long.BYTES);
    Label done = p.label();
    Label failed = p.label();
    // The agent's environment is only there to call malloc through.
    Word failure =
        p.call(
            Unexported.JVMTI_GET_LOADED_CLASSES_GET_LOADED_CLASSES, Word.ZERO, countAt, handlesAt);
    p.jumpUnlessZero(p.low(failure, 4), failed);
    Word left = p.load(countAt, 0, 4);
    Word handles = p.load(handlesAt, 0);
    VmProcedure.leaveVm(p, vm.thread);
    Word array = p.call(Unexported.JNI_NEW_OBJECT_ARRAY, jni, left, vm.one, Word.ZERO);
    p.jumpIfZero(array, done);
    Label next = p.here();
    p.jumpIfZero(left, done);
    p.set(left, p.add(left, -1));
    Word type = p.load(p.add(handles, p.shift(left, 3)), 0);
    p.call(Unexported.JNI_SET_OBJECT_ARRAY_ELEMENT, jni, array, left, type);
    p.jump(next);
    p.mark(done);
    VmProcedure.enterVm(p, vm.thread);
    p.call(Unexported.OS_FREE, handles);
    vm.give(array);
    p.mark(failed);
    return vm.finish();
  }
}
