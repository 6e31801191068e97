package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.vm.Vm;
import java.util.Set;
import jdk.vm.ci.hotspot.HotSpotResolvedJavaField;
import jdk.vm.ci.meta.ResolvedJavaField;

/** Which fields never change, and whose values may be in shared code. */
final class Folding {
  /** Final fields that not even reflection can set. They are the ones that C2 folds. */
  private static final Set<String> TRUSTED_PACKAGES =
      Set.of("java.lang", "java.lang.invoke", "sun.invoke");

  /** Final in name only, or drawn at random in each process. */
  private static final Set<String> UNSTEADY =
      Set.of(
          "java.lang.System.in",
          "java.lang.System.out",
          "java.lang.System.err",
          "java.lang.invoke.CallSite.target",
          "java.lang.invoke.MethodHandle.form",
          "java.lang.Enum.hash",
          "java.lang.String.hash",
          "java.lang.String.hashIsZero",
          "java.util.ImmutableCollections.REVERSE");

  private Folding() {}

  static boolean isConstant(ResolvedJavaField field) {
    if (UNSTEADY.contains(field.format("%H.%n")) || field.isInternal()) {
      return false;
    }
    Class<?> holder = Vm.mirrorOf(field.getDeclaringClass());
    return isStable(field)
        || (field.isFinal()
            && (field.isStatic()
                || holder.isRecord()
                || holder.isHidden()
                || isUpdater(holder)
                || TRUSTED_PACKAGES.contains(holder.getPackageName())));
  }

  /** The JDK marks fields, and the elements of arrays in them, that are set once at most. */
  static boolean isStable(ResolvedJavaField field) {
    return ((HotSpotResolvedJavaField) field).isStable();
  }

  /**
   * Tells whether an instance field only describes the program, as an offset or an ordinal does.
   */
  static boolean isStructural(ResolvedJavaField field) {
    Class<?> holder = Vm.mirrorOf(field.getDeclaringClass());
    String name = field.getName();
    return (holder == Enum.class && name.equals("ordinal"))
        || (holder == Class.class && field.getJavaKind().isPrimitive())
        || isUpdater(holder)
        || (holder.getPackageName().equals("java.lang.invoke")
            && STRUCTURAL_HANDLE_FIELDS.contains(name));
  }

  /** Handles also hold whatever the guest has bound to them, so the others stay private. */
  private static final Set<String> STRUCTURAL_HANDLE_FIELDS =
      Set.of(
          "fieldOffset",
          "staticOffset",
          "abase",
          "ashift",
          "flags",
          "type",
          "mode",
          "ptypes",
          "invokers",
          "memberName_table",
          "methodType_table",
          "methodType_V_table",
          "methodHandleTable",
          "methodTypeTable",
          "methodHandles",
          "lambdaForms",
          "cases");

  private static boolean isUpdater(Class<?> type) {
    return type.getName().startsWith("java.util.concurrent.atomic.Atomic")
        && type.getName().contains("FieldUpdater$");
  }

  /**
   * Folding a private string or number would gain nothing, and could show that it equals another.
   */
  static boolean isOnlyAValue(Object object) {
    return object instanceof String
        || object instanceof Character
        || (object instanceof Number && object.getClass().getPackageName().equals("java.lang"));
  }
}
