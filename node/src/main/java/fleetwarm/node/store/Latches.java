package fleetwarm.node.store;

import fleetwarm.protocol.Note;
import fleetwarm.protocol.Revocation;
import java.util.List;

/** Reads the numbers of a build's pin, revocation and ticket. Any thread may call it. */
public final class Latches {
  private Latches() {}

  /**
   * Nothing outbids the {@link Revocation}. Any other number so high still says set or clear, but a
   * later change outbids it: earlier releases stored any number.
   */
  public static long highest(Shelf shelf, BuildId build, Note.Kind kind) {
    return highest(kind, shelf.listings(build, kind.routine()));
  }

  public static long highest(Note.Kind kind, List<Listing> listings) {
    long limit = kind == Note.Kind.REVOKED ? Revocation.NUMBER : Revocation.NUMBER - 1;
    return listings.stream()
        .mapToLong(Listing::hotness)
        .map(number -> number > limit ? number % 2 : number)
        .max()
        .orElse(0);
  }

  public static boolean isNumbered(Note.Kind kind) {
    return kind.isLatch() || kind == Note.Kind.TICKET;
  }
}
