package fleetwarm.node.serve;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Epochs;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request.Publish;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps purged code from coming back through clients that cannot hear of a purge. Their code is
 * taken only if they are known to have started since. One node sees that, and stores a pass which
 * the others pull. They also take its word once they have an entry of that publisher. Any thread
 * may call it.
 */
final class OldPublishers {
  /** Not final, as a peer may know better. */
  static final Answer REFUSAL =
      new Answer.Refused(
          Answer.Reason.BUSY,
          "the build was purged, and this client may have run since before that; restart it");

  private static final int MOST = 16_384;

  /** The id is a caller's or a publisher's. */
  private record Newcomer(Hash fingerprint, long purges, long id) {
    Newcomer(BuildId build, long id) {
      this(build.fingerprint(), Epochs.purgesBefore(build.epoch()), id);
    }
  }

  /** The last that was heard of comes last. */
  private final Set<Newcomer> newcomers = new LinkedHashSet<>();

  /** Notes that a client has begun its work in this epoch. Returns whether that is news. */
  synchronized boolean noteStart(BuildId build, long id) {
    Newcomer newcomer = new Newcomer(build, id);
    if (newcomer.purges() == 0) {
      return false;
    }
    boolean isNews = !newcomers.remove(newcomer);
    newcomers.add(newcomer);
    if (newcomers.size() > MOST) {
      newcomers.remove(newcomers.iterator().next());
    }
    return isNews;
  }

  /** A ticket that reserves no number, and says that this caller has begun since the purge. */
  static Publish passOf(BuildId build, long caller) {
    Note note = new Note(Note.Kind.TICKET, "", 0);
    Entry entry = note.entry(build.fingerprint(), "newcomer " + Long.toHexString(caller));
    return new Publish(build.fingerprint(), build.epoch(), List.of(entry), List.of(note.chunk()));
  }

  /** Call it on the replica's thread. */
  synchronized boolean admit(Publish publish, long caller, Store store) {
    BuildId build = new BuildId(publish.fingerprint(), publish.epoch());
    if (Epochs.purgesBefore(build.epoch()) == 0 || !store.isCurrent(build)) {
      return true;
    }
    boolean isNew =
        newcomers.contains(new Newcomer(build, caller))
            || store.hasEntry(build, passOf(build, caller).entries().get(0).name());
    boolean areAllNew = true;
    for (Entry entry : publish.entries()) {
      long publisher = entry.label().publisher();
      if (Note.isNote(entry)) {
        continue;
      }
      if (isNew
          || newcomers.contains(new Newcomer(build, publisher))
          || store.hasEntry(build, entry.name())) {
        noteStart(build, publisher);
      } else {
        areAllNew = false;
      }
    }
    return areAllNew;
  }
}
