package fleetwarm.runtime.library;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.exec.Thrown;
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

/** The natives of {@code Class} and {@code Constructor}. */
final class ClassNative implements Native {
  private final String name;
  private final Machine machine;
  private final Modules modules;
  private final GuestObject loader;

  ClassNative(String name, Machine machine, GuestObject loader) {
    this.name = name;
    this.machine = machine;
    this.modules = machine.modules;
    this.loader = loader;
  }

  @Override
  public long call(Frame frame) {
    return switch (name) {
      case "find" -> frame.answer(find((String) frame.receiver(), frame));
      case "newInstance" -> frame.answer(newInstance((GuestObject) frame.receiver(), frame));
      default -> onClass((GuestModule) frame.receiver(), frame);
    };
  }

  private long onClass(GuestModule type, Frame frame) {
    return switch (name) {
      case "isInstance" -> Primitive.bits(machine.heap.isInstance(frame.refs[1], type));
      case "getName" -> frame.answer(modules.intern(type.toString()));
      case "getSimpleName" -> frame.answer(simpleName(type));
      case "toString" ->
          frame.answer(
              (type.isInterface() ? "interface " : type.isPrimitive() ? "" : "class ") + type);
      case "getClassLoader" -> frame.answer(isLibrary(type) ? null : loader);
      case "getDeclaredConstructor" -> frame.answer(constructor(type, frame.refs[1]));
      case "parent" -> frame.answer(type.superclass);
      case "enumValues" -> frame.answer(enumValues(type, frame));
      default -> throw StandardLibrary.unimplemented(name);
    };
  }

  private GuestModule find(String className, Frame frame) {
    boolean wellFormed = className.indexOf('/') < 0 && !("." + className + ".").contains("..");
    GuestModule type = wellFormed ? load(className) : null;
    if (type == null
        || (type.is(ACC_SYNTHETIC) && type.name.contains("$$"))
        || (frame.prims[2] != 0 && !isLibrary(type))) {
      throw machine.throwables.make("ClassNotFoundException", className);
    }
    if (frame.prims[1] != 0) {
      machine.initialize(type, frame.depth);
    }
    return type;
  }

  /** Stops the guest at a class that the stock JVM would find and the library lacks. */
  private @Nullable GuestModule load(String className) {
    String internalName = className.replace('.', '/');
    GuestModule type = modules.load(internalName);
    if (type == null
        && className.startsWith("java.")
        && ClassLoader.getPlatformClassLoader().getResource(internalName + ".class") != null) {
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
    int nested = type.isPrimitive() ? 0 : type.pool().attribute("InnerClasses");
    if (nested != 0) {
      ClassReader reader = type.pool().reader;
      for (int i = 0; i < reader.readUnsignedShort(nested); i++) {
        int entry = nested + 2 + 8 * i;
        if (type.pool().text(reader.getItem(reader.readUnsignedShort(entry))).equals(type.name)) {
          return reader.readUnsignedShort(entry + 4) == 0 ? "" : type.pool().text(entry + 4);
        }
      }
    }
    return type.name.substring(type.name.lastIndexOf('/') + 1);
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
    return callee.result;
  }

  private GuestObject constructor(GuestModule type, @Nullable Object parameters) {
    if (parameters != null && machine.heap.length(parameters) > 0) {
      throw new LinkException(
          "the method java.lang.Class.getDeclaredConstructor with parameter types is not supported");
    }
    if (type.declaredRoutine("<init>", "()V") == null
        || (type.hostValued && Primitive.ofBox(type.name) != null)) {
      throw machine.throwables.make("NoSuchMethodException", type + ".<init>()");
    }
    GuestObject constructor = new GuestObject(modules.require("java/lang/reflect/Constructor"));
    constructor.refs[StandardLibrary.field(constructor.module, "type").index] = type;
    return constructor;
  }

  private @Nullable Object newInstance(GuestObject constructor, Frame frame) {
    GuestModule type =
        (GuestModule)
            Objects.requireNonNull(
                constructor.refs[StandardLibrary.field(constructor.module, "type").index]);
    if (type.is(ACC_ABSTRACT)) {
      throw machine.throwables.make("InstantiationException", null);
    }
    machine.initialize(type, frame.depth);
    if (frame.refs[1] != null && machine.heap.length(frame.refs[1]) > 0) {
      throw machine.throwables.make("IllegalArgumentException", "wrong number of arguments");
    }
    GuestObject object = type.hostValued ? null : new GuestObject(type);
    Frame callee = machine.frameAt(frame.depth + 1);
    callee.refs[0] = object;
    try {
      machine.call(Objects.requireNonNull(type.declaredRoutine("<init>", "()V")), callee);
    } catch (Thrown thrown) {
      GuestModule wrapper = modules.require("java/lang/reflect/InvocationTargetException");
      throw machine.throwables.make(wrapper, null, thrown.throwable);
    }
    return type.hostValued ? callee.result : object;
  }
}
