package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.secrets.Publicity;
import fleetwarm.hotspot.secrets.Publicity.Level;
import fleetwarm.hotspot.vm.Jdk;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmField;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;

/** Says how much of what a field holds may be published, given how much of its object may. */
final class Privacy {
  /** Numbers that each process draws for itself, as class and field. */
  private static final String[][] OF_THE_PROCESS = {
    {"java.lang.Enum", "hash"},
    {"java.lang.ThreadLocal", "threadLocalHashCode"},
    {"java.lang.ClassValue", "hashCodeForCache"},
    {"java.lang.ScopedValue", "hash"},
    {"java.util.ImmutableCollections", "SALT32L"},
    {"java.util.ImmutableCollections", "REVERSE"}
  };

  private final Vm vm;
  private final Publicity publicity;

  /** The offsets of the statics that hold their defaults. */
  private final Map<Class<?>, BitSet> atDefault = new WeakHashMap<>();

  Privacy(Vm vm, Publicity publicity) {
    this.vm = vm;
    this.publicity = publicity;
  }

  void hideProcessFields() {
    for (String[] field : OF_THE_PROCESS) {
      Steering.hide(Objects.requireNonNull(vm.classOf(Jdk.type(field[0])).field(field[1])));
    }
  }

  static boolean isOfTheProcess(VmField field) {
    for (String[] known : OF_THE_PROCESS) {
      if (known[0].equals(field.holder.mirror().getName()) && known[1].equals(field.name())) {
        return true;
      }
    }
    return false;
  }

  /** A lambda form may hold its handle, so it is as public as the path that led to it. */
  Level ofStatic(VmField field, Level ofHolder) {
    Class<?> type = field.holder.mirror();
    return (Origins.isLambdaForm(type) && ofHolder == Level.DEEP) || holdsDefault(field)
        ? Level.DEEP
        : publicity.of(type, field.name());
  }

  private boolean holdsDefault(VmField field) {
    if (field.descriptor().length() > 1) {
      return false;
    }
    Class<?> type = field.holder.mirror();
    BitSet offsets = atDefault.get(type);
    if (offsets == null) {
      offsets = new BitSet();
      Map<String, Long> defaults = publicity.defaultsOf(type);
      for (VmField other : field.holder.fields()) {
        Long bits = other.isStatic() && other.isFinal() ? defaults.get(other.name()) : null;
        if (bits != null && other.read(type) instanceof VmField.Bits held && held.value() == bits) {
          offsets.set(other.offset);
        }
      }
      atDefault.put(type, offsets);
    }
    return offsets.get(field.offset);
  }

  static Level ofField(VmField field, Level ofObject) {
    Class<?> type = field.holder.mirror();
    if (type == Class.class) {
      return field.descriptor().length() == 1 ? Level.DEEP : Level.PRIVATE;
    }
    if (ofObject == Level.DEEP || (type == Enum.class && isShown(ofObject))) {
      return Level.DEEP;
    }
    return isMachinery(type) ? Level.VALUE : Level.PRIVATE;
  }

  static Level ofElement(Level ofArray) {
    return isShown(ofArray) ? ofArray : Level.PRIVATE;
  }

  /** Tells whether a number, a text or which constant it is may be published. */
  static boolean isShown(Level level) {
    return level == Level.VALUE || level == Level.DEEP;
  }

  /**
   * Tells whether an object may be a constant. C2 takes a string, a box and an array's length
   * whole, and which enum constant a setting chose tells the setting. Of any other object, only its
   * class shows until a field is read; and a boolean tells no more than a branch.
   */
  static boolean mayBeConstant(Object object, Level level) {
    if (object.getClass().isArray()) {
      return level != Level.PRIVATE;
    }
    return isShown(level)
        || !(object instanceof String
            || object instanceof Enum
            || (isBox(object) && !(object instanceof Boolean)));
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
