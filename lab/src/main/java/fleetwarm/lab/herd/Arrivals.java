package fleetwarm.lab.herd;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** For each entry, when it was saved and how it reached its last follower. Any thread may call. */
final class Arrivals {
  private static final long MOST_ROUTINES = 1_000_000_007;

  private final Map<Long, Long> savedMs = new ConcurrentHashMap<>();
  private final Map<Long, Arrival> last = new ConcurrentHashMap<>();

  /** Not two halves of a long, whose hashes would collide by the dozen. */
  private static long key(int build, int routine) {
    return build * MOST_ROUTINES + routine;
  }

  void saved(int build, int routine, long afterMs) {
    savedMs.put(key(build, routine), afterMs);
  }

  void add(int build, int routine, Arrival arrival) {
    last.merge(key(build, routine), arrival, Arrival::orLater);
  }

  /** One line for {@link #merge} in another process. */
  String export() {
    return last.entrySet().stream()
        .map(entry -> entry.getKey() + "=" + entry.getValue().export())
        .collect(Collectors.joining(" "));
  }

  void merge(String exported) {
    for (String pair : exported.isEmpty() ? new String[0] : exported.split(" ", -1)) {
      String[] sides = pair.split("=", -1);
      last.merge(Long.valueOf(sides[0]), Arrival.parse(sides[1]), Arrival::orLater);
    }
  }

  /** The time from each save, and where that of the latest hundredth went. */
  void print() {
    List<Arrival> latestFirst =
        last.entrySet().stream()
            .map(entry -> entry.getValue().after(savedMs.getOrDefault(entry.getKey(), 0L)))
            .sorted(Comparator.comparingLong(Arrival::readMs).reversed())
            .toList();
    Delays delays = new Delays();
    latestFirst.forEach(arrival -> delays.add(arrival.readMs(), 1));
    delays.print("saved to last feed");
    List<Arrival> late = latestFirst.subList(0, (latestFirst.size() + 99) / 100);
    System.out.printf(
        "the latest hundredth, mean ms: %d failing over, %d between polls, %d at the node, %d reading%n",
        mean(late, each -> each.hadMoved() ? each.askedMs() : 0),
        mean(late, each -> each.hadMoved() ? 0 : each.askedMs()),
        mean(late, each -> each.answeredMs() - each.askedMs()),
        mean(late, each -> each.readMs() - each.answeredMs()));
  }

  private static long mean(List<Arrival> arrivals, ToLongFunction<Arrival> ms) {
    return Math.round(arrivals.stream().mapToLong(ms).average().orElse(0));
  }
}
