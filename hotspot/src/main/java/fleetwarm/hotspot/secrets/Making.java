package fleetwarm.hotspot.secrets;

import java.util.Set;

/**
 * What a class's initializer says of the value that it gives a static. It says what to compare the
 * value with, and one that agrees tells no more than the class file does.
 *
 * @param shape the object's class or the array's length, as {@link CleanValues} writes them. It is
 *     empty if the instructions leave that open.
 * @param mayBeNull whether a setting may decide that there is no handle
 * @param classes the internal names of the class literals that go into the value
 * @param names the texts and byte orders that go into it. Both are empty unless they fix the value.
 */
public record Making(String shape, boolean mayBeNull, Set<String> classes, Set<String> names) {
  static final Making UNKNOWN = new Making("", false, Set.of(), Set.of());

  /** Tells whether an object is of the class, or an array of the length, that it was made with. */
  public boolean fixesShapeOf(Object value) {
    return CleanValues.hasObject(shape, value);
  }

  /** Tells whether a literal names a class. */
  public boolean names(Class<?> type) {
    return classes.contains(type.getName().replace('.', '/'));
  }
}
