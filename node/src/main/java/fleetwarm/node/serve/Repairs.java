package fleetwarm.node.serve;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Repair;
import java.util.List;

/** Reads the calls to seed a build again. Any thread may call it. */
final class Repairs {
  private Repairs() {}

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
}
