package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import java.util.Objects;

/**
 * Reads the references that the VM keeps outside of its heap. A <em>root</em> is the place of one
 * that belongs to no thread, such as a class's mirror. Most collectors keep the object's address
 * there, but what {@link Zgc} keeps takes a barrier to read.
 */
public final class Roots {
  private static final long READ = Zgc.IS_ON ? read() : 0;

  private Roots() {}

  /** The object in a root that is not empty. */
  public static Object at(long root) {
    return behind(asHandle(root), 0);
  }

  /** The object of a JNI handle. If that is a local one, its thread must be waiting. */
  public static Object behind(long handle, long thread) {
    return Zgc.IS_ON
        ? Objects.requireNonNull(Native.fetch(READ, null, null, handle, thread))
        : Raw.UNSAFE.getUncompressedObject(handle & ~Unpublished.HANDLE_KIND);
  }

  /** A global JNI handle, for good. */
  public static long handleOf(Object object) {
    Procedure p = new Procedure();
    p.give(p.call(Unexported.JNI_NEW_GLOBAL_REF, p.argument(0), p.argument(3)));
    return Native.run(p.finish(), object, null, 0, 0);
  }

  /** A root in the form that JNI's functions take. */
  public static long asHandle(long root) {
    return root | Unpublished.HANDLE_IS_GLOBAL;
  }

  /** In the VM: the address of the object in a root. */
  public static Word load(Procedure p, Word root) {
    return resolve(p, p.or(root, Word.of(Unpublished.HANDLE_IS_GLOBAL)));
  }

  /** In the VM: the address of the object of a JNI handle, a global one or this thread's. */
  public static Word resolve(Procedure p, Word handle) {
    return Zgc.IS_ON
        ? p.call(Unexported.JNI_HANDLES_RESOLVE_EXTERNAL_GUARD, handle)
        : p.load(p.and(handle, ~Unpublished.HANDLE_KIND), 0);
  }

  /** In the VM: a {@code Handle} for the object in a root, or 0 for 0, until the next safepoint. */
  public static Word lend(Procedure p, Word root) {
    if (!Zgc.IS_ON) {
      return root;
    }
    Label none = p.label();
    Word handle = p.variable(Word.ZERO);
    p.jumpIfZero(root, none);
    p.set(handle, p.buffer(Long.BYTES));
    p.store(handle, 0, load(p, root));
    p.mark(none);
    return handle;
  }

  /**
   * In the VM: makes a waiting thread's handles and locks readable until the next safepoint. Under
   * ZGC it would bring them up to date only when it wakes.
   */
  static void refresh(Procedure p, Word thread) {
    if (Zgc.IS_ON) {
      p.call(
          Unexported.STACK_WATERMARK_SET_START_PROCESSING,
          thread,
          Word.of(Unpublished.WATERMARK_OF_COLLECTOR));
    }
  }

  private static long read() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Label fresh = p.label();
    p.jumpIfZero(vm.b, fresh);
    refresh(p, vm.b);
    p.mark(fresh);
    vm.give(p.call(VmProcedure.MAKE_HANDLE, resolve(p, vm.a)));
    return vm.finish();
  }
}
