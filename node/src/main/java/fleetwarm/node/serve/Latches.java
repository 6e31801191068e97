package fleetwarm.node.serve;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Note;

/** Reads the numbers of a build's pin, revocation and ticket. Any thread may call it. */
final class Latches {
  /** No count of changes comes near it. Earlier releases stored any number. */
  static final long LIMIT = 1_000_000_000_000_000_000L;

  private Latches() {}

  /** A number past the limit still says set or clear, but any later change outbids it. */
  static long highest(Shelf shelf, BuildId build, Note.Kind kind) {
    return shelf.listings(build, kind.routine()).stream()
        .mapToLong(Listing::hotness)
        .map(number -> number > LIMIT ? number % 2 : number)
        .max()
        .orElse(0);
  }

  static boolean isNumbered(Note.Kind kind) {
    return kind.isLatch() || kind == Note.Kind.TICKET;
  }
}
