package fleetwarm.runtime.model;

import org.jspecify.annotations.Nullable;

/**
 * The types under which a reference may have reached a slot, as a list of internal names. It leaves
 * out the library's, whose supertypes no build can change, so null stands for nothing to check.
 */
final class DeclaredTypes {
  final String name;
  final @Nullable DeclaredTypes rest;

  private DeclaredTypes(String name, @Nullable DeclaredTypes rest) {
    this.name = name;
    this.rest = rest;
  }

  static @Nullable DeclaredTypes named(String name) {
    int dimensions = name.lastIndexOf('[') + 1;
    boolean fixed = dimensions == 0 ? name.startsWith("java/") : name.length() == dimensions + 1;
    return fixed || name.startsWith("Ljava/", dimensions) ? null : new DeclaredTypes(name, null);
  }

  static @Nullable DeclaredTypes arrayOf(String element) {
    return named(element.startsWith("[") ? "[" + element : "[L" + element + ";");
  }

  /** Returns the internal name of the reference type at a place in a descriptor. */
  static String nameAt(String descriptor, int at) {
    int end = Routine.afterType(descriptor, at);
    return descriptor.charAt(at) == 'L'
        ? descriptor.substring(at + 1, end - 1)
        : descriptor.substring(at, end);
  }

  /** Returns {@code known} itself if {@code more} adds nothing. */
  static @Nullable DeclaredTypes union(
      @Nullable DeclaredTypes known, @Nullable DeclaredTypes more) {
    DeclaredTypes all = known;
    for (DeclaredTypes each = more; each != null && each != known; each = each.rest) {
      DeclaredTypes same = all;
      while (same != null && !same.name.equals(each.name)) {
        same = same.rest;
      }
      all = same != null ? all : new DeclaredTypes(each.name, all);
    }
    return all;
  }

  static @Nullable DeclaredTypes elements(@Nullable DeclaredTypes arrays) {
    return arrays == null ? null : union(elements(arrays.rest), named(nameAt(arrays.name, 1)));
  }
}
