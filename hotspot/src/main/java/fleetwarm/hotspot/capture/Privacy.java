package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.record.Compilation.Constant;
import fleetwarm.hotspot.record.Compilation.Read;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.secrets.Publicity;
import fleetwarm.hotspot.secrets.Publicity.Level;
import fleetwarm.hotspot.vm.Jdk;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmField;
import java.lang.invoke.CallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Says how much of what a field holds may be published, given how much of its object may. */
final class Privacy {
  /** As class and field. */
  private static final String[][] NEVER_FOLDED = {
    // Each process draws these for itself.
    {"java.lang.Enum", "hash"},
    {"java.lang.ThreadLocal", "threadLocalHashCode"},
    {"java.lang.ClassValue", "hashCodeForCache"},
    {"java.lang.ScopedValue", "hash"},
    {"java.util.ImmutableCollections", "SALT32L"},
    {"java.util.ImmutableCollections", "REVERSE"},
    // The service can overwrite these unseen, and literals and its own enums lead to them.
    {"java.lang.Enum", "name"},
    {"java.lang.Enum", "ordinal"},
    {"java.lang.String", "value"},
    {"java.lang.String", "coder"},
    {"java.lang.String", "hash"}
  };

  private final Vm vm;
  private final Publicity publicity;

  Privacy(Vm vm, Publicity publicity) {
    this.vm = vm;
    this.publicity = publicity;
  }

  void hideAhead() {
    for (String[] field : NEVER_FOLDED) {
      Steering.hide(Objects.requireNonNull(vm.classOf(Jdk.type(field[0])).field(field[1])));
    }
  }

  static boolean isNeverFolded(VmField field) {
    for (String[] known : NEVER_FOLDED) {
      if (known[0].equals(field.holder.mirror().getName()) && known[1].equals(field.name())) {
        return true;
      }
    }
    return false;
  }

  /** How much may be published of a value that C2 has read from a field. */
  Level of(VmField field, Level ofHolder, Read read) {
    Class<?> type = field.holder.mirror();
    Object value = read.value() == null ? null : read.value().object;
    if (field.isStatic()) {
      // A lambda form may hold its handle, so it is as public as the path that led to it.
      return Origins.isLambdaForm(type) && ofHolder == Level.DEEP
          ? Level.DEEP
          : publicity.of(type, field.name(), value);
    }
    if (type == Class.class) {
      return read.isReference() ? Level.VALUE : Level.DEEP;
    }
    if (ofHolder == Level.DEEP) {
      return publicity.isAsConstructed(type, field.name()) ? Level.DEEP : Level.PRIVATE;
    }
    return saysWhatIsCalled(type, value) ? Level.VALUE : Level.PRIVATE;
  }

  /**
   * A handle's fields tell which member it reaches and how, and no more than a profile would. Any
   * other object or text that one holds is the service's.
   */
  private static boolean saysWhatIsCalled(Class<?> holder, @Nullable Object value) {
    if (value == null) {
      return isMachinery(holder);
    }
    Class<?> type = value.getClass();
    return (isMachinery(holder) || holdsArguments(holder))
        && (value instanceof Class
            || isHandle(value)
            || (isMachinery(holder) && type.isArray() && isMachinery(type.getComponentType()))
            || (isMachinery(holder) && type == Class[].class));
  }

  static Level ofElement(Level ofArray) {
    return isShown(ofArray) ? ofArray : Level.PRIVATE;
  }

  /** Tells whether a number, a text or which constant it is may be published. */
  static boolean isShown(Level level) {
    return level == Level.VALUE || level == Level.DEEP;
  }

  /** Tells whether an object may be a constant. Its class then shows, and an array's length. */
  static boolean mayBeConstant(Object object, Level level) {
    return isShown(level) || (level == Level.LENGTH && object.getClass().isArray());
  }

  /** Tells whether an object is a handle on a member, or a part of one. */
  static boolean isHandle(Object object) {
    return object instanceof MethodHandle
        || object instanceof VarHandle
        || object instanceof CallSite
        || isMachinery(object.getClass());
  }

  /** Tells whether C2 has seen through a handle that a constant is or holds. */
  static boolean leadsToHandle(Constant constant) {
    List<Constant> found = new ArrayList<>(List.of(constant));
    Set<Constant> seen = new HashSet<>(found);
    for (int i = 0; i < found.size(); i++) {
      Constant next = found.get(i);
      for (Read read : next.object instanceof Class ? List.<Read>of() : next.reads) {
        if (isHandle(next.object)) {
          return true;
        }
        if (read.value() != null && seen.add(read.value())) {
          found.add(read.value());
        }
      }
    }
    return false;
  }

  static boolean isBox(Object object) {
    return object instanceof Boolean
        || object instanceof Character
        || (object instanceof Number && object.getClass().getPackageName().equals("java.lang"));
  }

  /** Tells whether a class keeps the arguments that were bound to a method handle. */
  static boolean holdsArguments(Class<?> type) {
    return type.getName().startsWith("java.lang.invoke.BoundMethodHandle$Species_");
  }

  /**
   * The fields of these classes describe members of the build: types, offsets, counts and modes.
   */
  private static boolean isMachinery(Class<?> type) {
    return switch (type.getClassLoader() == null ? type.getPackageName() : "") {
      case "java.lang.invoke" -> !holdsArguments(type) && !type.isHidden();
      case "java.lang.reflect", "jdk.internal.reflect" -> true;
      case "java.util.concurrent.atomic" -> type.getName().contains("FieldUpdater");
      default -> false;
    };
  }
}
