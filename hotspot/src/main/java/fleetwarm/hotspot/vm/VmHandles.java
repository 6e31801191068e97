package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Raw;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What method handles call. */
public final class VmHandles {
  private static final String PACKAGE = "java.lang.invoke.";
  private static final Class<?> MEMBER = Jdk.type(PACKAGE + "MemberName");
  private static final long FORM = Raw.UNSAFE.objectFieldOffset(MethodHandle.class, "form");
  private static final long CUSTOMIZED = offset("LambdaForm", "customized");
  private static final long ORIGINAL = offset("LambdaForm", "transformCache");
  private static final long ENTRY = offset("LambdaForm", "vmentry");
  private static final long RESOLVED = offset("MemberName", "method");
  private static final long TARGET =
      Raw.i4(Libjvm.symbol(Unexported.RESOLVED_METHOD_NAME_VMTARGET_OFFSET));
  private static final Class<?> CONSTRUCTOR = Jdk.type(PACKAGE + "DirectMethodHandle$Constructor");
  private static final long CONSTRUCTED = offset("DirectMethodHandle$Constructor", "instanceClass");
  private static final Class<?> CONSTANT = Jdk.type(PACKAGE + "BoundMethodHandle$Species_L");
  private static final long RETURNED = offset("BoundMethodHandle$Species_L", "argL0");
  private static final long HOLDER =
      Raw.i4(Libjvm.symbol(Unexported.RESOLVED_METHOD_NAME_VMHOLDER_OFFSET));

  private VmHandles() {}

  /**
   * The method that a member stands for, or those that a call of a handle can run: a busy handle
   * gets a form of its own, which does the same as the one that it had before.
   */
  public static List<VmMethod> targetsOf(Object handleOrMember, Vm vm) {
    List<VmMethod> targets = new ArrayList<>(2);
    if (handleOrMember instanceof MethodHandle) {
      Object form = reference(handleOrMember, FORM);
      addTarget(reference(form, ENTRY), vm, targets);
      if (reference(form, CUSTOMIZED) != null) {
        addTarget(reference(reference(form, ORIGINAL), ENTRY), vm, targets);
      }
    } else if (isMember(handleOrMember)) {
      addTarget(handleOrMember, vm, targets);
    }
    return targets;
  }

  /** The class of the form that a busy handle has got for itself, or null if it has none. */
  static @Nullable Class<?> ownFormOf(Object handle) {
    Object form = reference(handle, FORM);
    return reference(form, CUSTOMIZED) == handle
        ? (Class<?>) reference(reference(reference(form, ENTRY), RESOLVED), HOLDER)
        : null;
  }

  public static boolean isMember(Object object) {
    return object.getClass() == MEMBER;
  }

  /** For a handle that constructs instances of a hidden class, or returns the one it has. */
  public static @Nullable Class<?> lambdaMadeBy(Object handle) {
    Class<?> made = null;
    if (handle.getClass() == CONSTRUCTOR) {
      made = (Class<?>) reference(handle, CONSTRUCTED);
    } else if (handle.getClass() == CONSTANT) {
      Object instance = reference(handle, RETURNED);
      made = instance == null ? null : instance.getClass();
    }
    return made != null && made.isHidden() ? made : null;
  }

  private static void addTarget(@Nullable Object member, Vm vm, List<VmMethod> targets) {
    Object resolved = reference(member, RESOLVED);
    if (resolved != null && reference(resolved, HOLDER) instanceof Class<?> holder) {
      // Pinned first, so that a redefinition cannot free the method that is read next.
      targets.add(vm.classOf(holder).methodAt(Raw.UNSAFE.getLongVolatile(resolved, TARGET)));
      if (vm.isStale()) {
        throw new Redefined();
      }
    }
  }

  private static @Nullable Object reference(@Nullable Object holder, long offset) {
    return holder == null ? null : Raw.UNSAFE.getReferenceVolatile(holder, offset);
  }

  private static long offset(String className, String field) {
    return Raw.UNSAFE.objectFieldOffset(Jdk.type(PACKAGE + className), field);
  }
}
