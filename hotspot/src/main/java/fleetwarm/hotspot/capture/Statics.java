package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.record.Compilation.Parsed;
import fleetwarm.hotspot.secrets.CleanValues;
import fleetwarm.hotspot.secrets.Making;
import fleetwarm.hotspot.secrets.Publicity;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.FieldMarks;
import fleetwarm.hotspot.vm.VmField;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.List;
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
    return ifTrusted(field, isKnown(field, number) ? Level.VALUE : Level.PRIVATE);
  }

  /** Takes the methods of the compile that has read it. */
  Level ofReference(VmField field, @Nullable Object value, List<Parsed> code) {
    return value == null ? Level.PRIVATE : ifTrusted(field, atBest(field, value, code));
  }

  /** Tells whether a number may be published, unless the service can overwrite it. */
  boolean isKnown(VmField field, long number) {
    String clean = cleanValuesOf(field);
    return clean != null ? CleanValues.hasNumber(clean, number) : isOffset(field, number);
  }

  /** How much of an object may be, likewise. */
  Level atBest(VmField field, Object value, List<Parsed> code) {
    String clean = cleanValuesOf(field);
    if (clean != null) {
      return CleanValues.hasObject(clean, value) ? Level.VALUE : Level.PRIVATE;
    }
    if (publicity.isEnumConstant(field.holder.mirror(), field.name(), value)
        || isMeans(field, value, code)) {
      return Level.VALUE;
    }
    return makingOf(field).fixesShapeOf(value) ? Level.SHAPE : Level.PRIVATE;
  }

  /** Tells whether code reaches members, memory or vectors through an object. */
  static boolean isMeans(Object value) {
    Class<?> type = value.getClass();
    return isAccessor(value)
        || type.getName().endsWith(".misc.Unsafe")
        || "jdk.incubator.vector".equals(type.getModule().getName());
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

  /** The same for a private field. It goes by the type, as a refusal must not show the value. */
  static boolean isForAccessors(VmField field) {
    String type = field.descriptor();
    return type.equals("Ljava/lang/invoke/MethodHandle;")
        || type.equals("Ljava/lang/invoke/VarHandle;")
        || (type.startsWith("Ljava/util/concurrent/atomic/") && type.endsWith("FieldUpdater;"));
  }

  /** An instance takes no code that folds a static which its service may overwrite. */
  private static Level ifTrusted(VmField field, Level level) {
    return level != Level.PRIVATE && FieldMarks.trust(field) ? level : Level.PRIVATE;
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
  private boolean isMeans(VmField field, Object value, List<Parsed> code) {
    Class<?> holder = field.holder.mirror();
    if (!Origins.isOfTheJdk(value.getClass())) {
      return false;
    }
    String kind = value.getClass().getName();
    boolean isUnsafe =
        kind.endsWith(".misc.Unsafe") && field.descriptor().endsWith("/misc/Unsafe;");
    if (!Origins.isOfTheJdk(holder)) {
      return isUnsafe
          ? isOnlyCalled(field, code)
          : isAccessor(value)
              && layouts.reachesWhatIsNamed(value, makingOf(field))
              && (!makingOf(field).mayBeNull() || isOnlyCalled(field, code));
    }
    return isAccessor(value)
        || isUnsafe
        || value instanceof MethodType
        || kind.equals("jdk.internal.misc.ScopedMemoryAccess")
        || (field.descriptor().startsWith("Ljdk/internal/access/") && !value.getClass().isArray())
        || (value instanceof Class<?> type && type.isPrimitive() && field.name().equals("TYPE"));
  }

  /** Such code has a branch that shows whether the static was null, even if it loads it. */
  private boolean isOnlyCalled(VmField field, List<Parsed> code) {
    String name = field.name();
    boolean isLoaded = false;
    for (Parsed parsed : code) {
      VmMethod user = parsed.method();
      if (loads(user, name)) {
        if (!publicity.onlyCalls(user.holder.mirror(), user.name(), user.descriptor(), name)) {
          return false;
        }
        isLoaded = true;
      }
    }
    return isLoaded;
  }

  private static boolean loads(VmMethod method, String name) {
    for (VmSite site : method.bytecode().sites()) {
      if (site.opcode == Bytecode.GETSTATIC && site.memberName().equals(name)) {
        return true;
      }
    }
    return false;
  }

  private Making makingOf(VmField field) {
    return publicity.makingOf(field.holder.mirror(), field.name(), field.descriptor());
  }
}
