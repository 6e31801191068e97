package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import java.lang.ref.Reference;

/**
 * Whether a class's static finals can be trusted to keep their values. To overwrite one, the
 * service must first ask the VM where it lies, through JNI or through reflection and {@code
 * Unsafe}.
 *
 * <p>Two marks stand in spare bits of the status of the class's first field. Whoever sets one then
 * reads the other, so of a check and an asker at least one sees the other.
 */
public final class VmStatics {
  /** The service has asked where one of them lies. */
  public static final int LOCATED = 0x40;

  /** A verdict, and so shared code, may rest on one's value. */
  public static final int TRUSTED = 0x80;

  /** Where the marks are in a class's table of statuses. */
  public static final long MARKS = VmTables.offset("Array<u1>::_data");

  private static final long NATIVE_IDS = VmTables.offset("InstanceKlass::_jni_ids");
  private static final long REFLECTED = Raw.UNSAFE.objectFieldOffset(Class.class, "reflectionData");
  private static final long REFERENT = Raw.UNSAFE.objectFieldOffset(Reference.class, "referent");
  private static final Class<?> LISTS = Jdk.type("java.lang.Class$ReflectionData");
  private static final long ALL_FIELDS = Raw.UNSAFE.objectFieldOffset(LISTS, "declaredFields");
  private static final long PUBLIC_FIELDS =
      Raw.UNSAFE.objectFieldOffset(LISTS, "declaredPublicFields");

  private static volatile boolean hasUnmarked;

  private VmStatics() {}

  /** Says that {@code Unsafe} was asked for some static before anything marked its class. */
  public static void noteUnmarked() {
    hasUnmarked = true;
  }

  /** Marks a class as located if it has given out its fields, which {@code Unsafe} asks for. */
  public static void markIfReflectedOn(Class<?> type) {
    if (!type.isArray() && !type.isPrimitive() && gaveOutFields(type)) {
      long statuses = statusesOf(type);
      if (Raw.i4(statuses) > 0) {
        Raw.UNSAFE.getAndBitwiseOrByte(null, statuses + MARKS, (byte) LOCATED);
      }
    }
  }

  /** Marks a class that has a static as trusted, unless the service may overwrite one. */
  public static boolean trust(Class<?> holder) {
    // Libraries list the fields of many of the JDK's classes, whose statics much code folds.
    boolean hasTrace = hasUnmarked && holder.getClassLoader() != null && gaveOutFields(holder);
    long marks = statusesOf(holder) + MARKS;
    return !hasTrace
        && !isLocated(holder)
        && (Raw.UNSAFE.getAndBitwiseOrByte(null, marks, (byte) TRUSTED) & LOCATED) == 0;
  }

  /** Tells whether anybody is known to have asked for a static of a class that has one. */
  public static boolean isLocated(Class<?> holder) {
    return (Raw.UNSAFE.getByteVolatile(null, statusesOf(holder) + MARKS) & LOCATED) != 0
        || Raw.word(VmClass.addressOf(holder) + NATIVE_IDS) != 0;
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
    Object lists = Raw.UNSAFE.getReferenceVolatile(held, REFERENT);
    return lists == null
        || Raw.UNSAFE.getReferenceVolatile(lists, ALL_FIELDS) != null
        || Raw.UNSAFE.getReferenceVolatile(lists, PUBLIC_FIELDS) != null;
  }
}
