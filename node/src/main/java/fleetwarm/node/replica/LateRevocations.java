package fleetwarm.node.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Latches;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Shelf;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request.Publish;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets a build be revoked while the votes on its retire cannot be counted, since its code is served
 * for all that time. A missing member may have counted them, so the retire cannot be called off.
 * Instead each voter takes the revocation along into the next epoch.
 */
final class LateRevocations {
  private final Stakes stakes;
  private final Store store;

  /** The shelf shows a note only once it is durable. */
  private final Map<BuildId, Long> admitted = new HashMap<>();

  LateRevocations(Stakes stakes, Store store) {
    this.stakes = stakes;
    this.store = store;
  }

  /** Whether the publish may be stored although the build is held. */
  boolean admit(Publish publish) {
    BuildId build = new BuildId(publish.fingerprint(), publish.epoch());
    if (publish.entries().isEmpty()
        || !publish.entries().stream().allMatch(each -> isTicket(each) || revokes(each))
        || !hasVotedToRetire(build)
        || stakes.all().stream().anyMatch(each -> each.build().equals(build) && each.isPurge())) {
      return false;
    }
    admitted.keySet().removeIf(other -> !hasVotedToRetire(other));
    publish.entries().stream()
        .filter(LateRevocations::revokes)
        .forEach(each -> admitted.merge(build, each.label().hotness(), Math::max));
    return true;
  }

  /** The notes that outlast this epoch, which is ending. */
  List<Note> outlasting(BuildId build) {
    if (!hasVotedToRetire(build)) {
      return List.of();
    }
    long number =
        Math.max(
            admitted.getOrDefault(build, 0L),
            Latches.highest(store.shelf(), build, Note.Kind.REVOKED));
    if (number % 2 == 0) {
      return List.of();
    }
    List<Note> notes = new ArrayList<>(List.of(new Note(Note.Kind.REVOKED, "", number)));
    // The operator lifts it by the name under which it was revoked.
    Shelf shelf = store.shelf();
    for (Listing listing : shelf.listings(build, Note.Kind.NAME.routine())) {
      Entry entry = shelf.entry(build, listing.name());
      byte[] text = entry == null ? null : shelf.chunk(build, entry.code());
      if (text != null) {
        notes.add(new Note(Note.Kind.NAME, new String(text, UTF_8), listing.hotness()));
      }
    }
    return notes;
  }

  private boolean hasVotedToRetire(BuildId build) {
    return stakes.all().stream()
        .anyMatch(each -> each.build().equals(build) && each.isVote() && !each.isPurge());
  }

  private static boolean isTicket(Entry entry) {
    return Note.Kind.of(entry.label().routine()) == Note.Kind.TICKET;
  }

  private static boolean revokes(Entry entry) {
    return Note.Kind.of(entry.label().routine()) == Note.Kind.REVOKED
        && entry.label().hotness() % 2 == 1;
  }
}
