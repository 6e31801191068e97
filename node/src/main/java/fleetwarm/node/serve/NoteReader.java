package fleetwarm.node.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Traits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Tells a build's notes from its code, for the node's status. It reads a build again only when that
 * has changed. Any thread may call it.
 */
final class NoteReader {
  private static final List<String> ROUTINES =
      Stream.of(Note.Kind.values()).map(Note.Kind::routine).toList();

  private record Reading(Holding build, long noteEntries, BuildNotes notes, Traits traits) {}

  private final Shelf shelf;
  private final Map<Hash, Reading> readings = new ConcurrentHashMap<>();

  NoteReader(Shelf shelf) {
    this.shelf = shelf;
  }

  NodeStatus.Build status(Holding build, long lastUsedMs, long lastSeenInUseMs) {
    BuildId id = build.id();
    Reading reading = readingOf(build);
    long entries = Math.max(0, build.entries() - reading.noteEntries());
    return new NodeStatus.Build(
        id.fingerprint(),
        id.epoch(),
        entries,
        build.bytes(),
        lastUsedMs,
        lastSeenInUseMs,
        reading.notes());
  }

  SeededBuild seeded(Holding build) {
    return new SeededBuild(status(build, 0, 0), readingOf(build).traits());
  }

  private Reading readingOf(Holding build) {
    return readings.compute(
        build.id().fingerprint(),
        (fingerprint, last) -> last != null && last.build().equals(build) ? last : read(build));
  }

  private Reading read(Holding build) {
    List<Note> notes = new ArrayList<>();
    long count = 0;
    Set<String> listed = shelf.listed(build.id(), ROUTINES);
    for (Note.Kind kind : Note.Kind.values()) {
      if (!listed.contains(kind.routine())) {
        continue;
      }
      List<Listing> listings = shelf.listings(build.id(), kind.routine());
      count += listings.size();
      Set<Long> variants = new HashSet<>();
      listings.stream()
          .sorted(Comparator.comparingLong(Listing::hotness).reversed())
          .filter(listing -> variants.add(listing.variant()))
          .limit(kind == Note.Kind.TRAITS ? 1 : BuildNotes.mostOf(kind))
          .forEach(listing -> add(build.id(), kind, listing, notes));
    }
    Traits traits =
        notes.stream()
            .filter(note -> note.kind() == Note.Kind.TRAITS)
            .map(note -> Traits.parse(note.text()))
            .findFirst()
            .orElse(Traits.NONE);
    String program = traits.get(Traits.MAIN_CLASS);
    if (!traits.isEmpty()) {
      notes.add(new Note(Note.Kind.PROGRAM, program == null ? "" : program, firstSavedAtS(build)));
    }
    return new Reading(build, count, new BuildNotes(notes), traits);
  }

  private long firstSavedAtS(Holding build) {
    return shelf.listings(build.id(), Note.Kind.TRAITS.routine()).stream()
        .mapToLong(Listing::hotness)
        .min()
        .orElse(0);
  }

  /** A note whose build is being retired is left out. */
  private void add(BuildId build, Note.Kind kind, Listing listing, List<Note> notes) {
    Entry entry = shelf.entry(build, listing.name());
    byte[] text = entry == null ? null : shelf.chunk(build, entry.code());
    if (text != null) {
      notes.add(new Note(kind, new String(text, UTF_8), listing.hotness()));
    }
  }
}
