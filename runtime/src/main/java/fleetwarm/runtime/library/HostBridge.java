package fleetwarm.runtime.library;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.exec.HostError;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.Native;
import fleetwarm.runtime.model.Routine;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * A rarely used member of the library, run by reflection on the host's class of the same name. Only
 * primitives, their arrays, strings and boxes cross over, so the host never meets a guest's object.
 */
final class HostBridge implements Native {
  private final Routine routine;
  private final Executable member;
  private final @Nullable Primitive[] parameters;
  private final @Nullable Primitive result;
  private final boolean runsPattern;

  private HostBridge(Routine routine, Executable member) {
    this.routine = routine;
    this.member = member;
    this.runsPattern =
        isAmong(routine.name, " matches replaceAll replaceFirst split splitWithDelimiters ");
    Class<?>[] types = member.getParameterTypes();
    this.parameters = new Primitive[types.length];
    for (int i = 0; i < types.length; i++) {
      parameters[i] = Primitive.of(types[i].descriptorString().charAt(0));
    }
    this.result = Primitive.of(routine.descriptor.charAt(routine.descriptor.indexOf(')') + 1));
  }

  /** Tells whether guests may use members of this name. The types of each still have to fit. */
  static boolean offers(GuestModule module, String name) {
    return switch (module.name) {
      case "java/lang/String" -> true;
      case "java/lang/StringBuilder" -> isAmong(name, " append insert reverse ");
      case "java/lang/Math", "java/lang/StrictMath" -> !isAmong(name, " random <init> ");
      case "java/util/Arrays" ->
          isAmong(name, " fill copyOf copyOfRange equals hashCode toString sort binarySearch ");
      // A box takes its xxxValue from Number.
      default ->
          module.hostValued
              && !name.equals("<init>")
              && !(name.endsWith("Value") && !name.startsWith("get"));
    };
  }

  private static boolean isAmong(String name, String names) {
    return names.contains(" " + name + " ");
  }

  static @Nullable Routine find(GuestModule module, String name, String descriptor) {
    Executable member = member(module, name, descriptor);
    if (member == null || !Modifier.isPublic(member.getModifiers())) {
      return null;
    }
    Routine routine =
        new Routine(module, member.getModifiers() & (ACC_PUBLIC | ACC_STATIC), name, descriptor);
    return routine.implementedBy(new HostBridge(routine, member));
  }

  private static @Nullable Executable member(GuestModule module, String name, String descriptor) {
    Type[] types = Type.getArgumentTypes(descriptor);
    Class<?>[] classes = new Class<?>[types.length];
    for (int i = 0; i < types.length; i++) {
      Class<?> parameter = hostClass(module, types[i].getDescriptor());
      if (parameter == null) {
        return null;
      }
      classes[i] = parameter;
    }
    String result = descriptor.substring(descriptor.indexOf(')') + 1);
    if (hostClass(module, result) == null
        && !isAmong(result, " V [Ljava/lang/String; L" + module.name + "; ")) {
      return null;
    }
    try {
      Class<?> owner = Class.forName(module.toString());
      if (name.equals("<init>")) {
        return owner.getDeclaredConstructor(classes);
      }
      Method method = owner.getDeclaredMethod(name, classes);
      return method.getReturnType().descriptorString().equals(result) ? method : null;
    } catch (ReflectiveOperationException e) {
      return null;
    }
  }

  /** Returns the host's class for a type that may cross over to members of {@code module}. */
  private static @Nullable Class<?> hostClass(GuestModule module, String descriptor) {
    Primitive primitive = Primitive.of(descriptor.charAt(descriptor.length() - 1));
    if (primitive == null) {
      return descriptor.equals("Ljava/lang/String;") ? String.class : null;
    } else if (descriptor.length() == 1) {
      return primitive.type;
    }
    boolean allowed =
        descriptor.equals("[C")
            || (descriptor.length() == 2 && module.name.equals("java/util/Arrays"));
    return allowed ? primitive.type.arrayType() : null;
  }

  @Override
  public long call(Frame frame) {
    @Nullable Object[] arguments = new Object[parameters.length];
    int slot = routine.isStatic() ? 0 : 1;
    for (int i = 0; i < arguments.length; i++) {
      Primitive primitive = parameters[i];
      arguments[i] = primitive == null ? frame.refs[slot] : primitive.box(frame.prims[slot]);
      slot += primitive == null ? 1 : primitive.slots();
    }
    Object value = invoke(routine.isStatic() ? null : frame.refs[0], arguments);
    if (result != null) {
      return result.unbox(
          Objects.requireNonNull(isNaN(value) ? steadyNaN(value, arguments) : value));
    } else if (value instanceof String[] texts) {
      return frame.answer(
          ArrayNative.copy(routine.module.modules.require("[Ljava/lang/String;"), texts));
    }
    return frame.answer(value);
  }

  private static boolean isNaN(@Nullable Object value) {
    return value instanceof Double wide
        ? wide.isNaN()
        : value instanceof Float narrow && narrow.isNaN();
  }

  /** Passes on the first argument that is a NaN: the host's choice changes once it has compiled. */
  private @Nullable Object steadyNaN(@Nullable Object value, @Nullable Object[] arguments) {
    if (routine.name.equals("abs")) {
      return arguments[0] instanceof Float narrow
          ? (Object) Math.copySign(narrow, 1f)
          : (Object) Math.copySign((Double) Objects.requireNonNull(arguments[0]), 1d);
    }
    for (int i = 0; i < arguments.length && !routine.name.equals("copySign"); i++) {
      if (parameters[i] == result && isNaN(arguments[i])) {
        return arguments[i];
      }
    }
    return value;
  }

  private @Nullable Object invoke(@Nullable Object receiver, @Nullable Object[] arguments) {
    try {
      if (runsPattern && receiver instanceof String text && text.length() > ShortStack.LONG_TEXT) {
        return ShortStack.invoke((Method) member, text, arguments);
      }
      return member instanceof Method method
          ? method.invoke(receiver, arguments)
          : ((Constructor<?>) member).newInstance(arguments);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof RuntimeException thrown) {
        throw thrown;
      }
      // No bridged member declares a checked exception.
      Error error = (Error) Objects.requireNonNull(e.getCause());
      if (error instanceof OutOfMemoryError) {
        throw error;
      }
      throw new HostError(error);
    } catch (ReflectiveOperationException e) {
      throw new LinkException("the host refuses to run " + routine);
    }
  }
}
