package fleetwarm.runtime.library;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.GuestObject;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Native;
import fleetwarm.runtime.model.Routine;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;

/** The natives of {@code Class}. */
final class ClassNative implements Native {
  private final String key;
  private final Machine machine;
  private final Modules modules;
  private final GuestObject loader;

  ClassNative(String key, Machine machine, GuestObject loader) {
    this.key = key;
    this.machine = machine;
    this.modules = machine.modules;
    this.loader = loader;
  }

  @Override
  public long call(Frame frame) {
    return switch (key) {
      case "Class.forName(L)" -> frame.answer(forName(true, loader, frame));
      case "Class.forName(LZL)" -> frame.answer(forName(frame.prims[1] != 0, frame.refs[2], frame));
      default -> onClass((GuestModule) frame.receiver(), frame);
    };
  }

  private long onClass(GuestModule type, Frame frame) {
    return switch (key) {
      case "Class.isInstance(L)" -> Primitive.bits(machine.heap.isInstance(frame.refs[1], type));
      case "Class.getName()" -> frame.answer(modules.strings.literal(type.toString()));
      case "Class.getSimpleName()" -> frame.answer(simpleName(type));
      case "Class.toString()" ->
          frame.answer(
              (type.isInterface() ? "interface " : type.isPrimitive() ? "" : "class ") + type);
      case "Class.getClassLoader()" -> frame.answer(isLibrary(type) ? null : loader);
      case "Class.getDeclaredConstructor([L)" -> frame.answer(constructor(type, frame.refs[1]));
      case "Class.canonicalName()" -> frame.answer(canonicalName(type, type.name));
      case "Class.parent()" -> frame.answer(type.superclass);
      case "Class.enumValues()" -> frame.answer(enumValues(type, frame));
      default -> throw StandardLibrary.unimplemented(key);
    };
  }

  private GuestModule forName(boolean initialize, @Nullable Object through, Frame frame) {
    String className = (String) frame.receiver();
    boolean wellFormed = className.indexOf('/') < 0 && !("." + className + ".").contains("..");
    GuestModule type = wellFormed ? load(className) : null;
    if (type == null
        || (type.is(ACC_SYNTHETIC) && type.name.contains("$$"))
        || (through == null && !isLibrary(type))) {
      throw machine.throwables.make(
          "ClassNotFoundException", missingName(className, through != null));
    }
    if (initialize) {
      machine.initialize(type, frame.depth);
    }
    return type;
  }

  /** A loader is asked for the elements of an array. What the JVM itself refuses has slashes. */
  private static String missingName(String className, boolean hasLoader) {
    if (className.contains("/")) {
      return className;
    }
    String element = className;
    int at = className.lastIndexOf('[');
    if (className.startsWith("[") && className.startsWith("[L", at) && className.endsWith(";")) {
      element = className.substring(at + 2, className.length() - 1);
    }
    boolean isRefused =
        at >= Modules.MAX_DIMENSIONS
            || element.isEmpty()
            || ("." + element).contains("..")
            || element.contains(";")
            || element.contains("[");
    return hasLoader && !isRefused ? element : className.replace('.', '/');
  }

  /** Stops the guest at a class that the stock JVM would find and the library lacks. */
  private @Nullable GuestModule load(String className) {
    String internalName = className.replace('.', '/');
    GuestModule type = modules.load(internalName);
    if (type == null && StockLibrary.hasClass(internalName)) {
      return modules.require(internalName);
    }
    return type;
  }

  private static boolean isLibrary(GuestModule type) {
    GuestModule element = type.element();
    return element != null ? isLibrary(element) : type.isArray() || type.isLibrary();
  }

  static String simpleName(GuestModule type) {
    GuestModule element = type.element();
    if (element != null) {
      return simpleName(element) + "[]";
    } else if (type.isArray()) {
      return Objects.requireNonNull(Primitive.of(type.name.charAt(1))).type.getName() + "[]";
    }
    int entry = type.isPrimitive() ? 0 : nesting(type, type.name);
    if (entry != 0) {
      return type.pool().reader.readUnsignedShort(entry + 4) == 0
          ? ""
          : type.pool().text(entry + 4);
    }
    return type.name.substring(type.name.lastIndexOf('/') + 1);
  }

  /** Of {@code type} or a class around it, which is not loaded for this. */
  private static @Nullable String canonicalName(GuestModule type, String name) {
    int entry = nesting(type, name);
    if (entry == 0) {
      return name.replace('/', '.');
    }
    ClassReader reader = type.pool().reader;
    int outer = reader.readUnsignedShort(entry + 2);
    String around =
        outer == 0 ? null : canonicalName(type, type.pool().text(reader.getItem(outer)));
    return around == null ? null : around + "." + type.pool().text(entry + 4);
  }

  /** Where the table of nested classes of {@code type} has that name, or 0. */
  private static int nesting(GuestModule type, String name) {
    int table = type.pool().attribute("InnerClasses");
    ClassReader reader = type.pool().reader;
    for (int i = 0; table != 0 && i < reader.readUnsignedShort(table); i++) {
      int entry = table + 2 + 8 * i;
      if (type.pool().text(reader.getItem(reader.readUnsignedShort(entry))).equals(name)) {
        return entry;
      }
    }
    return 0;
  }

  private @Nullable Object enumValues(GuestModule type, Frame frame) {
    Routine values =
        type.is(ACC_ENUM) ? type.declaredRoutine("values", "()[L" + type.name + ";") : null;
    if (values == null) {
      return null;
    }
    machine.initialize(type, frame.depth);
    Frame callee = machine.frameAt(frame.depth + 1);
    machine.call(values, callee);
    return callee.takeResult();
  }

  private GuestObject constructor(GuestModule type, @Nullable Object parameters) {
    if (parameters != null && machine.heap.length(parameters) > 0) {
      throw new LinkException(
          "the method java.lang.Class.getDeclaredConstructor with parameter types is not supported");
    }
    if (type.needsVerification()) {
      modules.verify(type);
    }
    if (type.declaredRoutine("<init>", "()V") == null
        || (type.hostValued && Primitive.ofBox(type.name) != null)) {
      throw machine.throwables.make("NoSuchMethodException", type + ".<init>()");
    }
    GuestObject constructor = new GuestObject(modules.require(Instantiation.OWNER));
    constructor.refs[StandardLibrary.field(constructor.module, "type").index] = type;
    return constructor;
  }
}
