package java.lang;

import java.io.Serializable;

public abstract class Enum<E extends Enum<E>> implements Comparable<E>, Serializable {
  private final String name;
  private final int ordinal;

  protected Enum(String name, int ordinal) {
    this.name = name;
    this.ordinal = ordinal;
  }

  public final String name() {
    return name;
  }

  public final int ordinal() {
    return ordinal;
  }

  public String toString() {
    return name;
  }

  public final int compareTo(E other) {
    if (getClass() != other.getClass() && getDeclaringClass() != other.getDeclaringClass()) {
      throw new ClassCastException();
    }
    return ordinal - other.ordinal();
  }

  public final Class<?> getDeclaringClass() {
    Class<?> parent = getClass().parent();
    return parent == Enum.class ? getClass() : parent;
  }

  protected final Object clone() throws CloneNotSupportedException {
    throw new CloneNotSupportedException();
  }

  public static Enum<?> valueOf(Class<?> type, String name) {
    Object[] values = type.enumValues();
    if (values == null) {
      throw new IllegalArgumentException(type.getName() + " is not an enum class");
    }
    if (name == null) {
      throw new NullPointerException("Name is null");
    }
    for (Object value : values) {
      if (((Enum<?>) value).name.equals(name)) {
        return (Enum<?>) value;
      }
    }
    throw new IllegalArgumentException("No enum constant " + type.canonicalName() + "." + name);
  }
}
