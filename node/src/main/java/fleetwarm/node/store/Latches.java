package fleetwarm.node.store;

import fleetwarm.protocol.Note;

/** Reads the numbers of a build's pin, revocation and ticket. Any thread may call it. */
public final class Latches {
  /** No count of changes comes near it. Earlier releases stored any number. */
  public static final long LIMIT = 1_000_000_000_000_000_000L;

  private Latches() {}

  /** A number past the limit still says set or clear, but any later change outbids it. */
  public static long highest(Shelf shelf, BuildId build, Note.Kind kind) {
    return shelf.listings(build, kind.routine()).stream()
        .mapToLong(Listing::hotness)
        .map(number -> number > LIMIT ? number % 2 : number)
        .max()
        .orElse(0);
  }

  public static boolean isNumbered(Note.Kind kind) {
    return kind.isLatch() || kind == Note.Kind.TICKET;
  }
}
