package java.lang;

import java.io.Serializable;
import java.lang.reflect.Constructor;

/** Its instances are the runtime's modules, so it can have no fields. */
public final class Class<T> implements Serializable {
  public static native Class<?> forName(String name) throws ClassNotFoundException;

  public static native Class<?> forName(String name, boolean initialize, ClassLoader loader)
      throws ClassNotFoundException;

  public native ClassLoader getClassLoader();

  public native String getName();

  public native String getSimpleName();

  public native boolean isInstance(Object value);

  public native Constructor<T> getDeclaredConstructor(Class<?>... parameters)
      throws NoSuchMethodException;

  public native String toString();

  public boolean desiredAssertionStatus() {
    return false;
  }

  native Class<?> parent();

  /** Returns null for a class within a method. */
  native String canonicalName();

  /** Returns what {@code values()} of an enum does, or null if this is no enum. */
  native Object[] enumValues();
}
