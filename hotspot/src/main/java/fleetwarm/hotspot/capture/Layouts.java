package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.secrets.Making;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmField;
import fleetwarm.hotspot.vm.VmHandles;
import fleetwarm.hotspot.vm.VmProcedure;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Modifier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds numbers against the VM's own description of classes. One that agrees with it tells nothing
 * that the build does not, whoever has stored it.
 */
final class Layouts {
  private static final String ARRAY_HANDLE = "java.lang.invoke.VarHandle";
  private static final String VIEW_HANDLE = ARRAY_HANDLE + "ByteArrayAs";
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

  Layouts(Vm vm) {
    this.vm = vm;
  }

  /** Tells whether a static says where a field or an array that its initializer names lies. */
  boolean agreesWithStatic(VmField field, Making making, long number) {
    for (String name : making.classes()) {
      if (name.startsWith("[")) {
        Class<?> array = Object[].class;
        for (Class<?> primitives : PRIMITIVE_ARRAYS) {
          array = primitives.getName().equals(name) ? primitives : array;
        }
        if (number == Raw.UNSAFE.arrayBaseOffset(array)
            || number == Raw.UNSAFE.arrayIndexScale(array)
            || number == shiftOf(array)) {
          return true;
        }
      } else if (isNamed(fieldAt(field.holder.loader().asked(name), number), making)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Tells whether a static's handle reaches the very member or array that its initializer names.
   */
  boolean reachesWhatIsNamed(Object handle, Making making) {
    if (handle instanceof VarHandle variable && reachedBy(handle) == null) {
      return reachesNamedArray(variable, making);
    }
    if (!(reachedBy(handle) instanceof Class<?> type && making.names(type))) {
      return false;
    }
    if (partOf(handle, "fieldOffset", "staticOffset", "offset") instanceof VmField.Bits offset) {
      return isNamed(fieldAt(type, offset.value()), making);
    }
    return partOf(partOf(handle, "member"), "name") instanceof String name
        && (name.equals("<init>") || making.names().contains(name));
  }

  /** A view of bytes as numbers also has an order. */
  private boolean reachesNamedArray(VarHandle handle, Making making) {
    if (making.classes().size() != 1) {
      return false;
    }
    if (partOf(handle, "be") instanceof VmField.Bits isBig) {
      return making.names(arrayReachedBy(handle))
          && making.names().contains(isBig.value() == 0 ? "LITTLE_ENDIAN" : "BIG_ENDIAN");
    }
    Class<?> array =
        partOf(handle, "arrayType") instanceof Class<?> type ? type : arrayReachedBy(handle);
    return partOf(handle, "abase") != null && making.names(array);
  }

  private static boolean isNamed(@Nullable VmField field, Making making) {
    return field != null && making.names().contains(field.name());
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
          case "fieldOffset", "staticOffset", "offset" ->
              fieldAt(reachedBy(object), number) != null;
          case "abase" -> number == Raw.UNSAFE.arrayBaseOffset(arrayReachedBy(object));
          case "ashift" -> number == shiftOf(arrayReachedBy(object));
          default -> false;
        };
  }

  /** The class with the field that a handle reaches. Each kind keeps it under another name. */
  private @Nullable Object reachedBy(Object handle) {
    Object next = partOf(handle, "receiverType", "base", "staticBase", "tclass", "member", "clazz");
    return next != null && VmHandles.isMember(next) ? reachedBy(next) : next;
  }

  /** The reference, or the bits of the number, in the first field that has one of these names. */
  private @Nullable Object partOf(@Nullable Object handle, String... names) {
    Class<?> type = handle == null ? null : handle.getClass();
    for (; type != null; type = type.getSuperclass()) {
      for (VmField field : vm.classOf(type).fields()) {
        if (!field.isStatic() && List.of(names).contains(field.name())) {
          return switch (field.descriptor()) {
            case "Z" -> new VmField.Bits(Raw.UNSAFE.getByte(handle, field.offset));
            case "I" -> new VmField.Bits(Raw.UNSAFE.getInt(handle, field.offset));
            case "J" -> new VmField.Bits(Raw.UNSAFE.getLong(handle, field.offset));
            default ->
                field.descriptor().startsWith("L")
                    ? Raw.UNSAFE.getReference(handle, field.offset)
                    : null;
          };
        }
      }
    }
    return null;
  }

  private @Nullable VmField fieldAt(@Nullable Object reached, long offset) {
    if (!(reached instanceof Class<?> type) || type.isArray() || type.isPrimitive()) {
      return null;
    }
    for (VmField field : vm.classOf(type).fields()) {
      if (field.offset == offset) {
        return field;
      }
    }
    return fieldAt(type.getSuperclass(), offset);
  }

  /** Such a handle's class is {@code VarHandleInts$Array}, {@code ...AsInts$...} or the like. */
  private static Class<?> arrayReachedBy(Object handle) {
    String kind = handle.getClass().getName();
    int start = kind.startsWith(VIEW_HANDLE) ? VIEW_HANDLE.length() : ARRAY_HANDLE.length();
    for (Class<?> array : PRIMITIVE_ARRAYS) {
      String element = array.componentType().getName();
      if (kind.regionMatches(true, start, element, 0, element.length())) {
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
    vm.give(vm.code.call(Unexported.INSTANCE_KLASS_COMPUTE_MODIFIER_FLAGS, vm.a));
    return vm.finish();
  }
}
