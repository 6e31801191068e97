package fleetwarm.node.serve;

import fleetwarm.node.savings.Measurements;
import fleetwarm.node.savings.RepairPolicy;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Advice;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Measurement;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Repair;
import fleetwarm.protocol.Request.Publish;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Has a {@link RepairPolicy} judge each measured build now and then, stores the steps that it
 * decides, and tells instances what follows for them. Any thread may call it.
 */
final class Repairs {
  private static final long LEAST_PAUSE_MS = 2_000;

  /** Judging takes one part in so many of a thread's time. */
  private static final int TIME_DIVISOR = 100;

  private record Watched(RepairPolicy policy, Repair stored) {}

  private final ServingContext context;
  private final Measurements measurements;
  private final InstantSource wallClock;
  private volatile Map<Hash, Watched> watched = Map.of();
  private volatile long dueMs = Long.MIN_VALUE;

  Repairs(ServingContext context, Measurements measurements, InstantSource wallClock) {
    this.context = context;
    this.measurements = measurements;
    this.wallClock = wallClock;
  }

  /** It reads the disk, as does the next. */
  static Repair stored(Shelf shelf, BuildId build) {
    return Repair.of(listings(shelf, build).stream().mapToLong(Listing::hotness).max().orElse(0));
  }

  /** The {@link Listing#arrival} of the latest call to seed again, or -1 if there was none. */
  static long arrivalOfRequest(Shelf shelf, BuildId build) {
    int request = stored(shelf, build).request();
    return listings(shelf, build).stream()
        .filter(listing -> Repair.of(listing.hotness()).request() == request)
        .mapToLong(Listing::arrival)
        .min()
        .orElse(-1);
  }

  private static List<Listing> listings(Shelf shelf, BuildId build) {
    return shelf.listings(build, Note.Kind.REPAIR.routine());
  }

  /** Call it often, from one thread, while the node is ready. */
  void beat() {
    if (context.nowMs() >= dueMs) {
      dueMs = Long.MAX_VALUE;
      context.bulk().execute(this::judgeAll);
    }
  }

  private void judgeAll() {
    long startMs = context.nowMs();
    Map<Hash, Watched> next = new HashMap<>();
    measurements
        .byBuild(startMs)
        .forEach((fingerprint, reports) -> next.put(fingerprint, judge(fingerprint, reports)));
    watched = next;
    dueMs = startMs + Math.max(LEAST_PAUSE_MS, TIME_DIVISOR * (context.nowMs() - startMs));
  }

  private Watched judge(Hash fingerprint, List<Measurement> reports) {
    BuildId build = context.shelf().build(fingerprint).id();
    Watched before = watched.get(fingerprint);
    RepairPolicy policy = before != null ? before.policy() : new RepairPolicy();
    Repair stored = stored(context.shelf(), build);
    // A build that was retired meanwhile must not come back for a note.
    if (context.shelf().build(fingerprint).entries() > 0) {
      store(build, stored, policy.judge(stored, reports, wallClock.millis()));
    }
    return new Watched(policy, stored);
  }

  /** Hears that one of a build's cohorts has been seeded for a {@link Repair#request}. */
  void seeded(BuildId build, int request) {
    Repair stored = stored(context.shelf(), build);
    store(build, stored, RepairPolicy.afterSeeding(stored, request, wallClock.millis()));
  }

  /** If it is refused, the next look or bid brings another try. */
  private void store(BuildId build, Repair stored, Repair next) {
    if (!next.equals(stored)) {
      Note note = next.note();
      Publish publish =
          new Publish(
              build.fingerprint(),
              build.epoch(),
              List.of(note.entry(build.fingerprint(), "")),
              List.of(note.chunk()));
      context.replica().withReplica(replica -> replica.publish(publish, answer -> {}));
    }
  }

  /** It reads nothing from the disk, and so goes by the last look. */
  Advice advise(Hash fingerprint, Measurement instance) {
    Watched build = watched.get(fingerprint);
    return new Advice(
        build != null && RepairPolicy.handsOver(build.stored(), instance, wallClock.millis()));
  }
}
