package fleetwarm.lab.herd;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** For each entry, the longest that something took after its publish. Any thread may call it. */
final class Arrivals {
  private final Map<Long, Long> longestMs = new ConcurrentHashMap<>();

  void add(int build, int routine, long ms) {
    longestMs.merge((long) build << Integer.SIZE | routine, ms, Math::max);
  }

  /** One line for {@link #merge} in another process. */
  String export() {
    return longestMs.entrySet().stream().map(Object::toString).collect(Collectors.joining(" "));
  }

  void merge(String exported) {
    for (String pair : exported.isEmpty() ? new String[0] : exported.split(" ", -1)) {
      String[] sides = pair.split("=", -1);
      longestMs.merge(Long.valueOf(sides[0]), Long.valueOf(sides[1]), Math::max);
    }
  }

  /** How much later each entry was here than there. */
  Delays since(Arrivals earlier) {
    Delays delays = new Delays();
    longestMs.forEach((entry, ms) -> delays.add(ms - earlier.longestMs.getOrDefault(entry, 0L), 1));
    return delays;
  }
}
