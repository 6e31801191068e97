package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.vm.Vm;
import java.util.HashSet;
import java.util.Set;
import jdk.graal.compiler.bytecode.BytecodeStream;
import jdk.graal.compiler.bytecode.Bytecodes;
import jdk.vm.ci.meta.ResolvedJavaField;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import jdk.vm.ci.runtime.JVMCI;

/**
 * The final statics that are no constants. In a class file of Java 8 or before, any method of a
 * class may set its final statics. C2 knows which, but JVMCI does not tell.
 */
final class Reassigned extends ClassValue<Set<String>> {
  private static final Reassigned BY_CLASS = new Reassigned();

  private Reassigned() {}

  /** The field's class must be linked. */
  static boolean includes(ResolvedJavaField field) {
    Class<?> holder = Vm.mirrorOf(field.getDeclaringClass());
    return field.isFinal()
        && holder.getClassLoader() != null
        && BY_CLASS.get(holder).contains(field.getName());
  }

  /** The names of all statics that the class sets outside its initializer. */
  @Override
  protected Set<String> computeValue(Class<?> type) {
    Set<String> names = new HashSet<>();
    for (ResolvedJavaMethod method :
        JVMCI
            .getRuntime()
            .getHostJVMCIBackend()
            .getMetaAccess()
            .lookupJavaType(type)
            .getAllMethods(false)) {
      if (!method.hasBytecodes() || method.isClassInitializer()) {
        continue;
      }
      for (BytecodeStream code = new BytecodeStream(method.getCode());
          code.currentBC() != Bytecodes.END;
          code.next()) {
        if (code.currentBC() == Bytecodes.PUTSTATIC) {
          names.add(Publicity.fieldAt(method, code).getName());
        }
      }
    }
    return names;
  }
}
