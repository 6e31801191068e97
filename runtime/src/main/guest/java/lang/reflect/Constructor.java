package java.lang.reflect;

/** A constructor without parameters. */
public final class Constructor<T> {
  private Class<T> type;

  private Constructor() {}

  public native T newInstance(Object... arguments) throws ReflectiveOperationException;
}
