package fleetwarm.hotspot.secrets;

import java.util.List;

/** What the operator has called public: classes, or statics as {@code CLASS.FIELD}. */
final class Patterns {
  private final List<String> patterns;

  /** In each, {@code *} is a wildcard. */
  Patterns(List<String> patterns) {
    this.patterns = List.copyOf(patterns);
  }

  boolean cover(Class<?> type) {
    return cover(type.getName());
  }

  boolean cover(Class<?> holder, String field) {
    return !patterns.isEmpty() && (cover(holder) || cover(holder.getName() + "." + field));
  }

  private boolean cover(String name) {
    for (String pattern : patterns) {
      if (matches(pattern, name)) {
        return true;
      }
    }
    return false;
  }

  static boolean matches(String pattern, String name) {
    return matches(pattern, 0, name, 0);
  }

  private static boolean matches(String pattern, int from, String name, int at) {
    int star = pattern.indexOf('*', from);
    int length = (star < 0 ? pattern.length() : star) - from;
    if (!pattern.regionMatches(from, name, at, length)) {
      return false;
    }
    for (int next = at + length; star >= 0 && next <= name.length(); next++) {
      if (matches(pattern, star + 1, name, next)) {
        return true;
      }
    }
    return star < 0 && at + length == name.length();
  }
}
