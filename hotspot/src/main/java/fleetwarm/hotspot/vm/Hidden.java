package fleetwarm.hotspot.vm;

import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A method or constructor that the JDK keeps to itself. */
final class Hidden {
  private final Executable target;

  private Hidden(Executable target) {
    target.setAccessible(true);
    this.target = target;
  }

  /** The one method of that name, or {@code <init>}, which takes so many parameters. */
  static Hidden of(String className, String name, int parameters) {
    Class<?> holder = type(className);
    boolean constructor = name.equals("<init>");
    for (Executable each :
        constructor ? holder.getDeclaredConstructors() : holder.getDeclaredMethods()) {
      if (each.getParameterCount() == parameters && (constructor || each.getName().equals(name))) {
        return new Hidden(each);
      }
    }
    throw new IllegalStateException("this JDK has no " + className + "." + name);
  }

  static long offsetOf(String className, String field) {
    return Layout.MEMORY.objectFieldOffset(type(className), field);
  }

  static Class<?> type(String className) {
    try {
      return Class.forName(className, false, null);
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("this JDK has no " + className, e);
    }
  }

  /** Calls it. What the callee throws goes on unwrapped. */
  @Nullable Object call(@Nullable Object receiver, @Nullable Object... arguments) {
    try {
      return target instanceof Method method
          ? method.invoke(receiver, arguments)
          : ((Constructor<?>) target).newInstance(arguments);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new IllegalStateException(e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(target.toString(), e);
    }
  }

  /** The same, for a callee that never returns null. */
  Object get(@Nullable Object receiver, @Nullable Object... arguments) {
    return Objects.requireNonNull(call(receiver, arguments));
  }
}
