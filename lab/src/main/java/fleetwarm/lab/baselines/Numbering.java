package fleetwarm.lab.baselines;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Numbers distinct values from zero, in the order of their first use. */
final class Numbering<T> {
  private final Map<T, Integer> numbers = new LinkedHashMap<>();

  int of(T value) {
    return numbers.computeIfAbsent(value, first -> numbers.size());
  }

  Set<T> all() {
    return numbers.keySet();
  }
}
