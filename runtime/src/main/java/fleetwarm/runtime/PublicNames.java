package fleetwarm.runtime;

import java.util.List;

/**
 * The names whose values the operator allows in shared code, as given with {@code --public}.
 *
 * <p>A pattern names settings and environment variables, with {@code *} for any run of characters.
 * It names statics as {@code a.Limits} or {@code a.Limits.MAX_*}. The class must be spelled out, or
 * a pattern for the settings {@code shop.*} would also give away the keys in the package {@code
 * shop}. A lone {@code *} names everything.
 */
public record PublicNames(List<String> patterns) {
  public static final PublicNames NONE = new PublicNames(List.of());

  public boolean coversSetting(String name) {
    for (String pattern : patterns) {
      if (matches(pattern, name)) {
        return true;
      }
    }
    return false;
  }

  public boolean coversStatic(String className, String fieldName) {
    String prefix = className + ".";
    for (String pattern : patterns) {
      if (pattern.equals("*")
          || pattern.equals(className)
          || (pattern.startsWith(prefix)
              && matches(pattern.substring(prefix.length()), fieldName))) {
        return true;
      }
    }
    return false;
  }

  private static boolean matches(String pattern, String name) {
    int star = pattern.indexOf('*');
    if (star < 0) {
      return pattern.equals(name);
    }
    if (name.regionMatches(0, pattern, 0, star)) {
      for (int rest = star; rest <= name.length(); rest++) {
        if (matches(pattern.substring(star + 1), name.substring(rest))) {
          return true;
        }
      }
    }
    return false;
  }
}
