package fleetwarm.sharing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The nodes as one log. Publishes queue for them, and no two compiles give the same variant. */
final class SimCache {
  private record Arrival(long atNs, Offer entry, HeldParcel parcel) {}

  final List<Offer> log = new ArrayList<>();

  /** By the index of the log. */
  final List<SimInstance> publishers = new ArrayList<>();

  final Map<String, Integer> bestGrades = new HashMap<>();
  int followers;
  boolean away;
  double slowness = 1;

  /** From a publish until followers can have it, if nothing is queued. */
  long saveNs = 60 * Bench.MS;

  private final SimService service;
  private final ArrayDeque<Arrival> arriving = new ArrayDeque<>();
  private final Map<Integer, byte[]> payloads = new HashMap<>();
  private long freeNs;

  SimCache(SimService service) {
    this.service = service;
  }

  void publish(SimInstance publisher, HeldParcel parcel, long nowNs) {
    freeNs = Math.max(freeNs, nowNs) + (long) (service.publishNs * slowness);
    byte[] payload =
        payloads.computeIfAbsent(
            parcel.draft.grade(),
            grade -> Arrays.copyOf(new byte[] {grade.byteValue()}, SimService.CODE_BYTES));
    Offer entry = new Flags.Entry(parcel.draft.routine(), publishers.size(), payload, new int[0]);
    publishers.add(publisher);
    arriving.add(new Arrival(freeNs + saveNs, entry, parcel));
  }

  /** Publishes that are queued take the nodes' time from the feed. */
  long backlogNs(long nowNs) {
    return Math.max(0, freeNs - nowNs);
  }

  void advance(long nowNs) {
    while (!away && !arriving.isEmpty() && arriving.peek().atNs() <= nowNs) {
      Arrival arrival = arriving.remove();
      log.add(arrival.entry());
      arrival.parcel().saved = true;
      bestGrades.merge(arrival.entry().routine(), arrival.parcel().draft.grade(), Math::max);
    }
  }
}
