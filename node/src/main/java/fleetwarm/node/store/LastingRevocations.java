package fleetwarm.node.store;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Revocation;
import java.util.List;

/** Takes a build's {@link Revocation} from an epoch that has ended into the present one. */
public final class LastingRevocations {
  /** With it, cd585b2e marked a revocation that it saved while a retire's votes were open. */
  private static final Note LATE_MARK = new Note(Note.Kind.TICKET, "", 0);

  /** What such a one becomes. It has the lowest number, so it undoes no stored lift. */
  private static final Note LATE = new Note(Note.Kind.REVOKED, "", 1);

  private LastingRevocations() {}

  /** Whether this epoch has the revocation, durable or not. */
  public static boolean isIn(BuildId build, Store store) {
    return store.hasEntry(build, Revocation.entryOf(build.fingerprint()).name());
  }

  /** Stores the build's revocation if this name from a peer's log is that, in whichever epoch. */
  public static void takeByName(Hash fingerprint, Hash name, Store store) {
    if (name.equals(Revocation.entryOf(fingerprint).name())) {
      put(fingerprint, store);
    }
  }

  public static void put(Hash fingerprint, Store store) {
    store.putNote(store.build(fingerprint).id(), Revocation.NOTE);
  }

  /** The notes of an ending epoch that go into the next. */
  static List<Note> outlasting(BuildId ending, BuildId next, Store store) {
    if (isIn(ending, store)) {
      return List.of(Revocation.NOTE);
    }
    boolean isLate =
        next.epoch() == ending.epoch() + 1
            && store.hasEntry(
                ending, LATE_MARK.entry(ending.fingerprint(), "late revocation").name())
            && Latches.highest(store.shelf(), ending, Note.Kind.REVOKED) % 2 == 1;
    return isLate ? List.of(LATE) : List.of();
  }
}
