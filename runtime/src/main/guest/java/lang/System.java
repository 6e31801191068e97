package java.lang;

import java.io.PrintStream;

public final class System {
  private System() {}

  public static PrintStream out;
  public static PrintStream err;

  public static native void arraycopy(Object source, int from, Object target, int to, int length);

  public static native int identityHashCode(Object value);

  public static native long nanoTime();

  public static native long currentTimeMillis();

  public static native void exit(int status);

  public static native String getenv(String name);

  public static String getProperty(String name) {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("key can't be empty");
    }
    return setting(name);
  }

  public static String getProperty(String name, String otherwise) {
    String value = getProperty(name);
    return value == null ? otherwise : value;
  }

  /** Returns a property, or null if the name is null, empty or not set. */
  static native String setting(String name);
}
