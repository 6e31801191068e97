package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.secrets.CleanValues;
import fleetwarm.hotspot.secrets.Making;
import fleetwarm.hotspot.secrets.Publicity;
import fleetwarm.hotspot.vm.VmField;
import fleetwarm.hotspot.vm.VmStatics;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Says how much of a static's value may be published, if the operator has not named it: as much as
 * its class file, the VM's layouts or a clean JVM would tell anyway.
 */
final class Statics {
  private final Publicity publicity;
  private final Layouts layouts;

  Statics(Publicity publicity, Layouts layouts) {
    this.publicity = publicity;
    this.layouts = layouts;
  }

  Level ofNumber(VmField field, long number) {
    String clean = cleanValuesOf(field);
    return ifTrusted(
        field,
        clean != null ? CleanValues.hasNumber(clean, number) : isOffset(field, number),
        Level.VALUE);
  }

  /** Code that calls through a handle shows by its branches that there was one. */
  Level ofReference(VmField field, @Nullable Object value, boolean isCalled) {
    if (value == null) {
      return Level.PRIVATE;
    }
    Class<?> holder = field.holder.mirror();
    String clean = cleanValuesOf(field);
    if (clean != null) {
      return ifTrusted(field, CleanValues.hasObject(clean, value), Level.VALUE);
    }
    if (publicity.isEnumConstant(holder, field.name(), value) || isMeans(field, value, isCalled)) {
      return ifTrusted(field, true, Level.VALUE);
    }
    return ifTrusted(field, makingOf(field).fixesShapeOf(value), Level.SHAPE);
  }

  /** Tells whether an access through an object is many times slower if that is no constant. */
  static boolean isAccessor(@Nullable Object value) {
    if (value == null || !Origins.isOfTheJdk(value.getClass())) {
      return false;
    }
    String kind = value.getClass().getName();
    return value instanceof MethodHandle
        || value instanceof VarHandle
        || kind.endsWith("FieldUpdaterImpl")
        || kind.endsWith("FieldUpdater$CASUpdater");
  }

  /** An instance takes no code that folds a static which its service may overwrite. */
  private static Level ifTrusted(VmField field, boolean isKnown, Level level) {
    return isKnown && VmStatics.trust(field) ? level : Level.PRIVATE;
  }

  private static @Nullable String cleanValuesOf(VmField field) {
    return Origins.isOfTheJdk(field.holder.mirror()) || field.name().equals("$assertionsDisabled")
        ? CleanValues.of(field.toString())
        : null;
  }

  private boolean isOffset(VmField field, long number) {
    return layouts.agreesWithStatic(field, makingOf(field), number);
  }

  /** The objects through which code reaches members and memory, and the JDK its other packages. */
  private boolean isMeans(VmField field, Object value, boolean isCalled) {
    Class<?> holder = field.holder.mirror();
    if (!Origins.isOfTheJdk(value.getClass())) {
      return false;
    }
    String kind = value.getClass().getName();
    if (!Origins.isOfTheJdk(holder)) {
      return isAccessor(value)
          && (isCalled || !makingOf(field).mayBeNull())
          && layouts.reachesWhatIsNamed(value, makingOf(field));
    }
    return isAccessor(value)
        || (kind.endsWith(".misc.Unsafe") && field.descriptor().endsWith("/misc/Unsafe;"))
        || value instanceof MethodType
        || kind.equals("jdk.internal.misc.ScopedMemoryAccess")
        || (field.descriptor().startsWith("Ljdk/internal/access/") && !value.getClass().isArray())
        || (value instanceof Class<?> type && type.isPrimitive() && field.name().equals("TYPE"));
  }

  private Making makingOf(VmField field) {
    return publicity.makingOf(field.holder.mirror(), field.name(), field.descriptor());
  }
}
