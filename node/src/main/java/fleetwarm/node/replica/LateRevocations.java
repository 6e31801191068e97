package fleetwarm.node.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Latches;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Shelf;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Epochs;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request.Publish;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Lets a build be revoked while the votes on its retire cannot be counted, since its code is served
 * for all that time. A missing member may have counted them, so the retire cannot be called off.
 * Instead each voter takes the revocation along into the next epoch.
 *
 * <p>A node that is in the next epoch already pulls nothing of the old one. So a late revocation is
 * stored with a <em>flag</em>, an entry which any node knows by its name in a peer's log.
 */
final class LateRevocations {
  /** The lowest number, so that it undoes no lift, however late a node learns of it. */
  private static final Note REVOKED = new Note(Note.Kind.REVOKED, "", 1);

  /** It reserves no number. */
  private static final Note FLAG = new Note(Note.Kind.TICKET, "", 0);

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

  /** What to store for a publish that was admitted. */
  static Publish flagged(Publish publish) {
    if (publish.entries().stream().noneMatch(LateRevocations::revokes)) {
      return publish;
    }
    return new Publish(
        publish.fingerprint(),
        publish.epoch(),
        Stream.concat(publish.entries().stream(), Stream.of(flagOf(publish.fingerprint())))
            .toList(),
        Stream.concat(publish.chunks().stream(), Stream.of(FLAG.chunk())).toList());
  }

  private static Entry flagOf(Hash fingerprint) {
    return FLAG.entry(fingerprint, "late revocation");
  }

  /** Takes a name from a peer's log that is not pulled, as its epoch has ended here. */
  static void passOver(BuildId ended, Hash name, Store store) {
    Hash fingerprint = ended.fingerprint();
    BuildId next = new BuildId(fingerprint, Epochs.after(ended.epoch(), /* isPurge= */ false));
    if (store.isCurrent(next) && name.equals(flagOf(fingerprint).name())) {
      store.putChunk(next, REVOKED.chunk());
      store.putEntries(next, List.of(REVOKED.entry(fingerprint, "")));
    }
  }

  /** The notes that outlast this epoch, which is ending. */
  List<Note> outlasting(BuildId build) {
    Hash flag = flagOf(build.fingerprint()).name();
    // Any other revocation would have stopped the vote, so this node only lacks its lift.
    if (!store.hasEntry(build, flag)) {
      return List.of();
    }
    boolean isJustPulled = store.shelf().entryBytes(build, flag) == null;
    long number =
        Math.max(
            admitted.getOrDefault(build, 0L),
            Latches.highest(store.shelf(), build, Note.Kind.REVOKED));
    if (number % 2 == 0 && !isJustPulled) {
      return List.of();
    }
    List<Note> notes = new ArrayList<>(List.of(REVOKED));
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
