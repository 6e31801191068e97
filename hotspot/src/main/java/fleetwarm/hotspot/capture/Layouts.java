package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.secrets.NamedMember;
import fleetwarm.hotspot.secrets.Provenance;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmField;
import fleetwarm.hotspot.vm.VmHandles;
import fleetwarm.hotspot.vm.VmProcedure;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds numbers against the VM's own description of classes. One that agrees with it tells nothing
 * that the build does not, whoever has stored it.
 */
final class Layouts {
  private static final String ARRAY_HANDLE = "java.lang.invoke.VarHandle";
  private static final Class<?>[] PRIMITIVE_ARRAYS = {
    boolean[].class,
    byte[].class,
    char[].class,
    short[].class,
    int[].class,
    long[].class,
    float[].class,
    double[].class
  };
  private static final int ACCESS = Modifier.PUBLIC | Modifier.PROTECTED | Modifier.PRIVATE;
  private static final long MODIFIERS = modifiers();

  private final Vm vm;
  private final Provenance provenance;

  /** For the statics of classes that are never unloaded. */
  private final Map<String, NamedMember> named = new HashMap<>();

  Layouts(Vm vm, Provenance provenance) {
    this.vm = vm;
    this.provenance = provenance;
  }

  /** Tells whether a static of the JDK's says where what its initializer names really lies. */
  boolean agreesWithStatic(VmField field, long number) {
    NamedMember member = named.get(field.toString());
    if (member == null) {
      member = NamedMember.before(field.holder.mirror(), field.name(), provenance);
      if (member == null) {
        return false;
      }
      named.put(field.toString(), member);
    }
    if (member.type().startsWith("[")) {
      Class<?> array = Object[].class;
      for (Class<?> primitives : PRIMITIVE_ARRAYS) {
        array = primitives.getName().equals(member.type()) ? primitives : array;
      }
      return number == Raw.UNSAFE.arrayBaseOffset(array)
          || number == Raw.UNSAFE.arrayIndexScale(array)
          || number == shiftOf(array);
    }
    Class<?> type = field.holder.loader().asked(member.type());
    VmField target = type == null ? null : vm.classOf(type).field(member.name());
    return target != null && target.offset == number;
  }

  /** The same for a number in a class's object, in a handle or in a field updater. */
  boolean agreesWith(Object object, VmField field, long number) {
    String name = field.name();
    if (object instanceof Class<?> type) {
      return name.equals("modifiers")
          ? number == modifiersOf(type)
          : name.equals("primitive") && number == (VmClass.addressOf(type) == 0 ? 1 : 0);
    }
    return Privacy.isHandle(object)
        && switch (name) {
          case "fieldOffset", "staticOffset", "offset" -> hasFieldAt(reachedBy(object), number);
          case "abase" -> number == Raw.UNSAFE.arrayBaseOffset(arrayReachedBy(object));
          case "ashift" -> number == shiftOf(arrayReachedBy(object));
          default -> false;
        };
  }

  /** The class with the field that a handle reaches. Each kind keeps it under another name. */
  private @Nullable Object reachedBy(Object handle) {
    for (Class<?> type = handle.getClass(); type != null; type = type.getSuperclass()) {
      for (VmField field : vm.classOf(type).fields()) {
        switch (field.name()) {
          case "receiverType", "base", "staticBase", "tclass", "member", "clazz" -> {
            Object next =
                field.isStatic() || !field.descriptor().startsWith("L")
                    ? null
                    : Raw.UNSAFE.getReference(handle, field.offset);
            return next != null && VmHandles.isMember(next) ? reachedBy(next) : next;
          }
          default -> {}
        }
      }
    }
    return null;
  }

  private boolean hasFieldAt(@Nullable Object reached, long offset) {
    if (!(reached instanceof Class<?> type) || type.isArray() || type.isPrimitive()) {
      return false;
    }
    for (VmField field : vm.classOf(type).fields()) {
      if (field.offset == offset) {
        return true;
      }
    }
    return hasFieldAt(type.getSuperclass(), offset);
  }

  /** Such a handle's class is {@code VarHandleInts$Array} or the like. */
  private static Class<?> arrayReachedBy(Object handle) {
    for (Class<?> array : PRIMITIVE_ARRAYS) {
      String element = array.componentType().getName();
      String kind = handle.getClass().getName();
      if (kind.regionMatches(true, ARRAY_HANDLE.length(), element, 0, element.length())) {
        return array;
      }
    }
    return Object[].class;
  }

  private static int shiftOf(Class<?> array) {
    return Integer.numberOfTrailingZeros(Raw.UNSAFE.arrayIndexScale(array));
  }

  /** {@link Class#getModifiers} reads the very field that is in doubt. */
  private static int modifiersOf(Class<?> type) {
    long klass = VmClass.addressOf(type);
    if (klass != 0 && !type.isArray()) {
      return (char) Native.run(MODIFIERS, type, null, klass, 0);
    }
    int access = klass == 0 ? Modifier.PUBLIC : modifiersOf(type.componentType()) & ACCESS;
    return access | Modifier.ABSTRACT | Modifier.FINAL;
  }

  private static long modifiers() {
    VmProcedure vm = new VmProcedure();
    vm.give(vm.code.call(Libjvm.symbol("_ZNK13InstanceKlass22compute_modifier_flagsEv"), vm.a));
    return vm.finish();
  }
}
