package fleetwarm.hotspot.vm;

import java.lang.invoke.MethodHandle;
import java.util.function.Function;
import jdk.vm.ci.hotspot.HotSpotConstantReflectionProvider;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import org.jspecify.annotations.Nullable;

/** What method handles call. */
final class VmHandles {
  private static final String PACKAGE = "java.lang.invoke.";
  private static final Class<?> MEMBER = Hidden.type(PACKAGE + "MemberName");
  private static final long FORM = Hidden.offsetOf(PACKAGE + "MethodHandle", "form");
  private static final long CUSTOMIZED = Hidden.offsetOf(PACKAGE + "LambdaForm", "customized");
  private static final long ORIGINAL = Hidden.offsetOf(PACKAGE + "LambdaForm", "transformCache");
  private static final long ENTRY = Hidden.offsetOf(PACKAGE + "LambdaForm", "vmentry");
  private static final long RESOLVED = Hidden.offsetOf(PACKAGE + "MemberName", "method");
  private static final Class<?> CONSTRUCTOR =
      Hidden.type(PACKAGE + "DirectMethodHandle$Constructor");
  private static final long CONSTRUCTED = Hidden.offsetOf(CONSTRUCTOR.getName(), "instanceClass");
  private static final Class<?> CONSTANT = Hidden.type(PACKAGE + "BoundMethodHandle$Species_L");
  private static final long RETURNED = Hidden.offsetOf(CONSTANT.getName(), "argL0");
  private static final Hidden COMPILE = Hidden.of(PACKAGE + "LambdaForm", "compileToBytecode", 0);
  private static final Class<?> COUNTING =
      Hidden.type(PACKAGE + "MethodHandleImpl$CountingWrapper");
  private static final long COUNTED = Hidden.offsetOf(COUNTING.getName(), "target");
  private static final long LATER_FORM =
      Hidden.offsetOf(COUNTING.getName(), "nonCountingFormProducer");

  private VmHandles() {}

  /**
   * The member that a call of a handle runs, or the member itself. A busy handle gets a form of its
   * own that does the same, so this goes by the form that it had at first. The branch of a test
   * counts its first calls, and here it goes by the form that it has afterwards.
   */
  static @Nullable Object memberOf(Object handleOrMember) {
    if (!(handleOrMember instanceof MethodHandle)) {
      return MEMBER.isInstance(handleOrMember) ? handleOrMember : null;
    }
    Object form = Layout.MEMORY.getReferenceVolatile(handleOrMember, FORM);
    if (handleOrMember.getClass() == COUNTING) {
      form = formAfterCounting(handleOrMember);
    } else if (Layout.MEMORY.getReference(form, CUSTOMIZED) != null) {
      form = Layout.MEMORY.getReferenceVolatile(form, ORIGINAL);
    }
    COMPILE.call(form);
    return Layout.MEMORY.getReferenceVolatile(form, ENTRY);
  }

  @SuppressWarnings("unchecked")
  private static Object formAfterCounting(Object wrapper) {
    return ((Function<Object, Object>) Layout.MEMORY.getReference(wrapper, LATER_FORM))
        .apply(Layout.MEMORY.getReference(wrapper, COUNTED));
  }

  /** For a handle that constructs instances of a hidden class, or returns the one it has. */
  static @Nullable Class<?> hiddenClassMadeBy(Object handle) {
    Class<?> made = null;
    if (handle.getClass() == CONSTRUCTOR) {
      made = (Class<?>) Layout.MEMORY.getReference(handle, CONSTRUCTED);
    } else if (handle.getClass() == CONSTANT) {
      Object instance = Layout.MEMORY.getReference(handle, RETURNED);
      made = instance == null ? null : instance.getClass();
    }
    return made != null && made.isHidden() ? made : null;
  }

  /** Null for a member that is a field, or not resolved. */
  static @Nullable ResolvedJavaMethod targetOf(Object member) {
    if (Layout.MEMORY.getReferenceVolatile(member, RESOLVED) == null) {
      return null;
    }
    HotSpotConstantReflectionProvider constants =
        new HotSpotConstantReflectionProvider(Natives.RUNTIME);
    return constants.getMethodHandleAccess().resolveLinkToTarget(constants.forObject(member));
  }
}
