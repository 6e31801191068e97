package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.Jdk;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import java.lang.ref.Reference;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the service may have overwritten static finals. It must first ask the VM where one
 * lies, through JNI or through reflection and {@code Unsafe}, and each of these leaves a trace.
 */
final class Overwrites {
  private static final long NATIVE_IDS = VmTables.offset("InstanceKlass::_jni_ids");
  private static final long REFLECTED = Raw.UNSAFE.objectFieldOffset(Class.class, "reflectionData");
  private static final long REFERENT = Raw.UNSAFE.objectFieldOffset(Reference.class, "referent");
  private static final Class<?> LISTS = Jdk.type("java.lang.Class$ReflectionData");
  private static final long ALL_FIELDS = Raw.UNSAFE.objectFieldOffset(LISTS, "declaredFields");
  private static final long PUBLIC_FIELDS =
      Raw.UNSAFE.objectFieldOffset(LISTS, "declaredPublicFields");

  private Overwrites() {}

  static boolean mayHaveHit(Class<?> holder, Vm vm) {
    return Raw.word(VmClass.addressOf(holder) + NATIVE_IDS) != 0
        || (gaveOutFields(holder) && wasAskedForAStatic(vm));
  }

  private static boolean wasAskedForAStatic(Vm vm) {
    VmMethod asker =
        vm.classOf(Raw.UNSAFE.getClass())
            .method("staticFieldOffset", "(Ljava/lang/reflect/Field;)J");
    return asker == null || MethodState.callsOf(asker) > 0;
  }

  /** The lists of a class's members may have been collected, and then tell nothing. */
  private static boolean gaveOutFields(Class<?> type) {
    Object held = read(type, REFLECTED);
    if (held == null) {
      return false;
    }
    Object lists = read(held, REFERENT);
    return lists == null || read(lists, ALL_FIELDS) != null || read(lists, PUBLIC_FIELDS) != null;
  }

  private static @Nullable Object read(Object holder, long offset) {
    return Raw.UNSAFE.getReferenceVolatile(holder, offset);
  }
}
