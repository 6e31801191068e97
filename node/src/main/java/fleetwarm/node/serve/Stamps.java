package fleetwarm.node.serve;

import fleetwarm.codec.MalformedException;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Shelf;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Milestone;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request.Publish;
import fleetwarm.protocol.Scope;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Adds to a publish what no client may say: which service owns the build, and where its {@link
 * Milestone}s stand among those of that service's other builds. A stamp is a note of the service,
 * with the milestone as its cohort, so it is saved and replicated with what it stamps. This belongs
 * to the replica thread.
 */
final class Stamps {
  private static final String ROUTINE = Note.Kind.SERVICE.routine();

  private final InstantSource wallClock;

  /** For each owner, how far into the log {@link #highest} takes account of its stamps. */
  private final Map<String, Long> readTo = new HashMap<>();

  private long highest;

  Stamps(InstantSource wallClock) {
    this.wallClock = wallClock;
  }

  /** What a status tells of a build's stamps. */
  static List<Note> notesOf(List<Listing> stamps) {
    List<Note> notes = new ArrayList<>(Cohorts.notesOf(stamps));
    for (Listing stamp : stamps) {
      if (isOfAMilestone(stamp)) {
        notes.add(new Note(Note.Kind.ORDER, stamp.cohort(), stamp.hotness()));
        if (stamp.cohort().equals(Milestone.SAVED.name())) {
          notes.add(BuildNotes.ofFirstCode(stamp.hotness()));
        }
      }
    }
    return notes;
  }

  private static boolean isOfAMilestone(Listing stamp) {
    return Stream.of(Milestone.values()).anyMatch(each -> each.name().equals(stamp.cohort()));
  }

  /** The publish of a stamp on another topic than a milestone. */
  static Optional<Publish> alone(BuildId build, Scope scope, String topic, long number) {
    Note stamp = new Note(Note.Kind.SERVICE, scope.service(), number);
    List<Entry> entries = List.of(stamp.entry(build.fingerprint(), topic));
    return namesTheOwner(scope, build.fingerprint())
        ? Optional.of(
            new Publish(build.fingerprint(), build.epoch(), entries, List.of(stamp.chunk())))
        : Optional.empty();
  }

  /** Gives 0 if the build has no stamp on that topic. */
  static long highest(Shelf shelf, BuildId build, String topic) {
    return shelf.listings(build, ROUTINE).stream()
        .filter(stamp -> stamp.cohort().equals(topic))
        .mapToLong(Listing::hotness)
        .max()
        .orElse(0);
  }

  /** The fleet key may write to a service's build, but does not tell that service's name. */
  private static boolean namesTheOwner(Scope scope, Hash fingerprint) {
    return !scope.service().isEmpty() || Scope.ownerOf(fingerprint).isEmpty();
  }

  Publish stamp(Publish publish, Scope scope, Store store) {
    Hash fingerprint = publish.fingerprint();
    String owner = Scope.ownerOf(fingerprint);
    if (publish.entries().stream().anyMatch(entry -> entry.label().routine().equals(ROUTINE))) {
      throw new MalformedException("only a node says which service owns a build");
    } else if (publish.entries().isEmpty() || !namesTheOwner(scope, fingerprint)) {
      return publish;
    }
    BuildId build = store.build(fingerprint).id();
    Note note = new Note(Note.Kind.SERVICE, scope.service(), 0);
    List<Entry> entries = new ArrayList<>();
    if (!owner.isEmpty() && !store.hasEntry(build, note.entry(fingerprint, "").name())) {
      entries.add(note.entry(fingerprint, ""));
    }
    for (Milestone milestone : Milestone.values()) {
      if (publish.entries().stream().anyMatch(entry -> marks(milestone, entry, build, store))) {
        Note stamp = new Note(Note.Kind.SERVICE, scope.service(), next(owner, store));
        entries.add(stamp.entry(fingerprint, milestone.name()));
      }
    }
    if (entries.isEmpty()) {
      return publish;
    }
    entries.addAll(publish.entries());
    return new Publish(
        fingerprint,
        publish.epoch(),
        entries,
        Stream.concat(Stream.of(note.chunk()), publish.chunks().stream()).toList());
  }

  private static boolean marks(Milestone milestone, Entry entry, BuildId build, Store store) {
    Note.Kind kind = Note.Kind.of(entry.label().routine());
    if (kind == null || store.hasEntry(build, entry.name())) {
      return false;
    }
    return switch (milestone) {
      case SAVED ->
          kind == Note.Kind.TRAITS && store.shelf().listings(build, kind.routine()).isEmpty();
      case NAMED -> kind == Note.Kind.NAME;
      case SEEDED -> kind == Note.Kind.RUN && entry.label().hotness() != 0;
      case RETURNED -> false;
    };
  }

  /**
   * Above each stamp of the owner's builds that this node has, whatever any clock says. Its own
   * clock only puts it after those that it has yet to pull.
   */
  private long next(String owner, Store store) {
    long read = readTo.getOrDefault(owner, 0L);
    for (Holding build : store.shelf().loggedAfter(read)) {
      if (Scope.ownerOf(build.id().fingerprint()).equals(owner)) {
        for (Listing stamp : store.shelf().listings(build.id(), ROUTINE)) {
          highest = Math.max(highest, isOfAMilestone(stamp) ? stamp.hotness() : 0);
        }
      }
    }
    readTo.put(owner, store.logEnd());
    highest = Math.max(highest + 1, wallClock.millis());
    return highest;
  }
}
