package fleetwarm.node.serve;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Repair;
import fleetwarm.protocol.Request.Publish;
import java.time.InstantSource;
import java.util.List;

/** Reads and ends the calls to seed a build again. Any thread may call it. */
final class Repairs {
  private final ServingContext context;
  private final InstantSource wallClock;

  Repairs(ServingContext context, InstantSource wallClock) {
    this.context = context;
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

  /**
   * Hears that one of a build's cohorts has been seeded for a {@link Repair#request}. If the note
   * is refused, the next bid brings another try.
   */
  void seeded(BuildId build, int request) {
    Repair stored = stored(context.shelf(), build);
    Repair next = stored.afterSeeding(request, wallClock.millis() / 1_000);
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
}
