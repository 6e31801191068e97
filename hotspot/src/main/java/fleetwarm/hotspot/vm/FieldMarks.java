package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import java.lang.ref.Reference;

/**
 * Whether a field that C2 folds can be trusted to keep its value. To overwrite one, the service
 * must first ask the VM where it lies, through JNI or through reflection and {@code Unsafe}.
 *
 * <p>Two marks stand in spare bits of each field's status. Whoever sets one then reads the other,
 * so of a check and an asker at least one sees the other.
 */
public final class FieldMarks {
  /** The service has asked where it lies. */
  public static final int LOCATED = 0x40;

  /** A verdict, and so shared code, may rest on its value. */
  public static final int TRUSTED = 0x80;

  /** Where the first field's marks are in a class's table of statuses. */
  public static final long MARKS = VmTables.offset("Array<u1>::_data");

  private static final long NATIVE_IDS = VmTables.offset("InstanceKlass::_jni_ids");
  private static final long REFLECTED = Raw.UNSAFE.objectFieldOffset(Class.class, "reflectionData");
  private static final Class<?> LISTS = Jdk.type("java.lang.Class$ReflectionData");
  private static final long ALL_FIELDS = Raw.UNSAFE.objectFieldOffset(LISTS, "declaredFields");
  private static final long PUBLIC_FIELDS =
      Raw.UNSAFE.objectFieldOffset(LISTS, "declaredPublicFields");

  private FieldMarks() {}

  /** Marks a class's fields as located if it has given them out, which {@code Unsafe} asks for. */
  public static void markIfReflectedOn(Class<?> type) {
    if (!type.isArray() && !type.isPrimitive() && gaveOutFields(type)) {
      long statuses = statusesOf(type);
      for (int i = 0; i < Raw.i4(statuses); i++) {
        Raw.UNSAFE.getAndBitwiseOrByte(null, statuses + MARKS + i, (byte) LOCATED);
      }
    }
  }

  /** Marks a field as trusted, unless the service may overwrite it. */
  public static boolean trust(VmField field) {
    long marks = field.status();
    return (!field.isStatic() || Raw.word(field.holder.klass + NATIVE_IDS) == 0)
        && !field.hasGainedAStore()
        && (Raw.UNSAFE.getByteVolatile(null, marks) & LOCATED) == 0
        && (Raw.UNSAFE.getAndBitwiseOrByte(null, marks, (byte) TRUSTED) & LOCATED) == 0;
  }

  /** Tells whether any shared code may have folded a static. */
  public static boolean isTrusted(VmField field) {
    return (Raw.u1(field.status()) & TRUSTED) != 0;
  }

  private static long statusesOf(Class<?> type) {
    return Raw.word(VmClass.addressOf(type) + Unpublished.CLASS_FIELD_STATUS);
  }

  /** Lists that have been collected tell nothing, and so count. */
  private static boolean gaveOutFields(Class<?> type) {
    Object held = Raw.UNSAFE.getReferenceVolatile(type, REFLECTED);
    if (held == null) {
      return false;
    }
    Object lists = Referents.of((Reference<?>) held);
    return lists == null
        || Raw.UNSAFE.getReferenceVolatile(lists, ALL_FIELDS) != null
        || Raw.UNSAFE.getReferenceVolatile(lists, PUBLIC_FIELDS) != null;
  }
}
