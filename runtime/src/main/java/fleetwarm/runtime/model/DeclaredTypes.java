package fleetwarm.runtime.model;

import org.jspecify.annotations.Nullable;

/**
 * The types under which a reference may have reached a slot, as a list of internal names. It leaves
 * out the library's, whose supertypes no build can change, so null stands for nothing to check.
 */
final class DeclaredTypes {
  private final String name;
  private final @Nullable DeclaredTypes rest;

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

  /** Returns one of these types that is not a {@code wanted}, or null. */
  @Nullable String misfit(String wanted, Modules modules) {
    for (DeclaredTypes each = this; each != null; each = each.rest) {
      if (!fits(each.name, wanted, modules)) {
        return each.name;
      }
    }
    return null;
  }

  /** As on the stock JVM, anything passes for an interface: each call checks that for itself. */
  private static boolean fits(String given, String wanted, Modules modules) {
    if (given.equals(wanted) || wanted.equals("java/lang/Object")) {
      return true;
    }
    if (given.startsWith("[") && wanted.startsWith("[")) {
      return fits(nameAt(given, 1), nameAt(wanted, 1), modules);
    }
    GuestModule target = settled(wanted, modules);
    GuestModule source = target == null || target.isInterface() ? null : settled(given, modules);
    return target == null || source == null || source.isSubtypeOf(target);
  }

  /** Returns a module only if it is the same in every instance of the build, at any time. */
  private static @Nullable GuestModule settled(String name, Modules modules) {
    GuestModule module = modules.peek(name);
    return module != null && module.plugins().isEmpty() ? module : null;
  }
}
