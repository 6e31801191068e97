package fleetwarm.hotspot.secrets;

import java.util.Set;

/**
 * What a class's initializer says of the value that it gives a static. It proves nothing. It says
 * what to compare the value with, and one that agrees tells no more than the class file does.
 *
 * @param shape the object's class or the array's length, as {@link CleanValues} writes them. It is
 *     empty if the instructions leave that open.
 * @param call the name of the method that gives the value, or empty
 * @param classes the internal names of the class literals that go into the value
 * @param names the one text that goes into it, or the name of the one byte order
 */
public record Making(String shape, String call, Set<String> classes, Set<String> names) {
  static final Making UNKNOWN = new Making("", "", Set.of(), Set.of());

  /** Tells whether an object is of the class, or an array of the length, that it was made with. */
  public boolean fixesShapeOf(Object value) {
    return CleanValues.hasObject(shape, value);
  }

  /** Tells whether a literal names a class. */
  public boolean names(Class<?> type) {
    return classes.contains(type.getName().replace('.', '/'));
  }
}
