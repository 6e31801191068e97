package java.lang.reflect;

/** A constructor without parameters. Its {@code newInstance} is bridged. */
public final class Constructor<T> {
  private Class<T> type;

  private Constructor() {}
}
