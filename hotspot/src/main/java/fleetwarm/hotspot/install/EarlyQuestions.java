package fleetwarm.hotspot.install;

import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.FieldMarks;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmField;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmProcedure;

/**
 * Marks the fields that the service located before the {@link Tripwires} were laid. {@code heap.so}
 * has noted them: a count, and then rows of two JNI handles, for a class and for a field's name.
 */
public final class EarlyQuestions {
  /** Once there are so many, it takes no more notes. */
  public static final int MOST = 1024;

  public static final int ROW_BYTES = 2 * Long.BYTES;

  /** The place of {@code NewLocalRef} among JNI's functions. */
  private static final int NEW_LOCAL = 25 * Long.BYTES;

  private EarlyQuestions() {}

  /** Call it once. It takes the tripwires' function that marks a field. */
  static void markAll(long locate) {
    long notes = Native.callOwn("questions");
    int count = notes == 0 ? 0 : Raw.UNSAFE.getAndSetInt(null, notes, MOST);
    long resolve = resolver();
    VmProcedure mark = new VmProcedure();
    mark.code.call(locate, mark.a, mark.b);
    long marker = mark.finish();
    for (int done = 0; ; ) {
      Vm vm = new Vm(new Loaders());
      try {
        for (; done < count; done++) {
          long row = notes + (done + 1L) * ROW_BYTES;
          if (Native.fetch(resolve, null, null, row, 0) instanceof Class<?> holder
              && Native.fetch(resolve, null, null, row + Long.BYTES, 0) instanceof String name) {
            mark(vm.classOf(holder), name, marker);
          }
        }
        if (count == MOST || (notes == 0 && wasUnsafeAsked(vm))) {
          for (Class<?> type : vm.loadedClasses()) {
            FieldMarks.markIfReflectedOn(type);
          }
        }
        return;
      } catch (Redefined e) {
        // It goes on with a new view.
      } finally {
        vm.release();
      }
    }
  }

  private static void mark(VmClass holder, String name, long marker) {
    int index = 0;
    for (VmField field : holder.fields()) {
      if (field.name().equals(name)
          && (field.isStatic() || holder.mirror().getClassLoader() == null)) {
        Native.run(marker, holder.mirror(), null, VmClass.addressOf(holder.mirror()), index);
      }
      index++;
    }
  }

  /** Takes the address of a handle, which may be weak or not yet there. */
  private static long resolver() {
    Procedure p = new Procedure();
    Word function = p.load(p.load(p.argument(0), 0), NEW_LOCAL);
    p.give(p.call(function, p.argument(0), p.load(p.argument(5), 0)));
    return p.finish();
  }

  /** {@code sun.misc.Unsafe} may ask for a flag of its own, which no code folds. */
  private static boolean wasUnsafeAsked(Vm vm) {
    Class<?> outer = vm.loaders.of(Object.class).asked("sun/misc/Unsafe");
    int own = outer != null && VmClass.isInitialized(outer) ? Make.QUESTIONS_OF_UNSAFE : 0;
    VmMethod asker =
        vm.classOf(Raw.UNSAFE.getClass())
            .method("staticFieldOffset", "(Ljava/lang/reflect/Field;)J");
    return asker == null || MethodState.callsOf(asker) > own;
  }
}
