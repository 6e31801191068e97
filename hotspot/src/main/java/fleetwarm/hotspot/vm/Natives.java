package fleetwarm.hotspot.vm;

import jdk.vm.ci.code.InstalledCode;
import jdk.vm.ci.hotspot.HotSpotCompiledCode;
import jdk.vm.ci.hotspot.HotSpotJVMCIRuntime;
import jdk.vm.ci.hotspot.HotSpotObjectConstant;
import jdk.vm.ci.hotspot.HotSpotVMConfigAccess;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import org.jspecify.annotations.Nullable;

/**
 * JVMCI's native methods, on raw pointers. Each also takes a mirror whose only job is to keep the
 * pointer alive. Those are costly to make, so {@link VmClass} pins a whole class instead.
 */
final class Natives {
  static final String PACKAGE = "jdk.vm.ci.hotspot.";
  static final HotSpotJVMCIRuntime RUNTIME = HotSpotJVMCIRuntime.runtime();
  static final HotSpotVMConfigAccess CONFIG = new HotSpotVMConfigAccess(RUNTIME.getConfigStore());

  static final Object VM =
      Hidden.of(PACKAGE + "HotSpotJVMCIRuntime", "getCompilerToVM", 0).get(RUNTIME);
  private static final Hidden PIN = of("getConstantPool", 3);
  private static final Hidden LINK = of("ensureLinked", 2);
  private static final Hidden FIELDS = of("getDeclaredFieldsInfo", 2);
  private static final Hidden BYTECODE = of("getBytecode", 2);
  private static final Hidden HANDLER_COUNT = of("getExceptionTableLength", 2);
  private static final Hidden HANDLERS = of("getExceptionTableStart", 2);
  private static final Hidden FIELD_INDEX = of("decodeFieldIndexToCPIndex", 3);
  private static final Hidden METHOD_INDEX = of("decodeMethodIndexToCPIndex", 3);
  private static final Hidden DYNAMIC_INDEX = of("decodeIndyIndexToCPIndex", 4);
  private static final Hidden LINK_HANDLE = of("resolveInvokeHandleInPool", 3);
  private static final Hidden APPENDIX = of("lookupAppendixInPool", 4);
  private static final Hidden CALLEE = of("lookupMethodInPool", 6);
  private static final Hidden CONSTANT = of("lookupConstantInPool", 4);
  private static final Hidden FLAG = of("getFlagValue", 1);
  private static final Hidden INSTALL = of("installCode0", 8);
  private static final Hidden POINTER =
      Hidden.of(PACKAGE + "HotSpotResolvedJavaMethodImpl", "getMethodPointer", 0);

  private Natives() {}

  private static Hidden of(String name, int parameters) {
    return Hidden.of(PACKAGE + "CompilerToVM", name, parameters);
  }

  /** While the result is reachable, a redefinition frees none of the class's present methods. */
  static Object pin(long klass) {
    return PIN.get(VM, null, klass, true);
  }

  static void link(long klass) {
    LINK.call(VM, null, klass);
  }

  static Object[] fieldsOf(long klass) {
    return (Object[]) FIELDS.get(VM, null, klass);
  }

  static byte[] bytecodeOf(long method) {
    return (byte[]) BYTECODE.get(VM, null, method);
  }

  static int handlerCountOf(long method) {
    return (Integer) HANDLER_COUNT.get(VM, null, method);
  }

  static long handlersOf(long method) {
    return (Long) HANDLERS.get(VM, null, method);
  }

  static int poolIndexOfField(long pool, int operand) {
    return (Integer) FIELD_INDEX.get(VM, null, pool, operand);
  }

  static int poolIndexOfMethod(long pool, int operand) {
    return (Integer) METHOD_INDEX.get(VM, null, pool, operand);
  }

  static int poolIndexOfDynamic(long pool, int operand, boolean link) {
    return (Integer) DYNAMIC_INDEX.get(VM, null, pool, operand, link);
  }

  static void linkHandleCall(long pool, int operand) {
    LINK_HANDLE.call(VM, null, pool, operand);
  }

  static @Nullable Object appendixOf(long pool, int operand, int opcode) {
    return objectOf(APPENDIX.call(VM, null, pool, operand, opcode));
  }

  static @Nullable ResolvedJavaMethod calleeOf(long pool, int operand, int opcode) {
    return (ResolvedJavaMethod) CALLEE.call(VM, null, pool, operand, (byte) opcode, null, 0L);
  }

  static @Nullable Object resolvedConstant(long pool, int index) {
    return objectOf(CONSTANT.call(VM, null, pool, index, false));
  }

  static int install(
      long stream,
      HotSpotCompiledCode code,
      Object[] objects,
      InstalledCode result,
      long failures,
      byte[] speculations) {
    return (Integer)
        INSTALL.get(VM, stream, 0L, false, code, objects, result, failures, speculations);
  }

  static @Nullable Object flag(String name) {
    Object value = FLAG.call(VM, name);
    return value == VM ? null : value;
  }

  static long pointerOf(ResolvedJavaMethod method) {
    return (Long) POINTER.get(method);
  }

  private static @Nullable Object objectOf(@Nullable Object constant) {
    return constant instanceof HotSpotObjectConstant object ? object.asObject(Object.class) : null;
  }
}
