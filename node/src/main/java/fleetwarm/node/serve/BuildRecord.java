package fleetwarm.node.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Latches;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Release;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Traits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What one build's stored notes come to on this node.
 *
 * @param codeEntries the entries that are no notes
 * @param statusBytes about what it takes in a status
 */
record BuildRecord(Holding held, long codeEntries, BuildNotes notes, long statusBytes) {
  private static final List<String> ROUTINES =
      Stream.of(Note.Kind.values()).map(Note.Kind::routine).toList();

  /** Earlier releases stored texts of any size. It reads no further in a kind that has so much. */
  private static final long KIND_BYTES = 16 << 20;

  /** Seeders that were started alike say the same, and an earlier one may be the one that runs. */
  private static final int TWINS = 8;

  /** About what a build and a note take in a status, beside the texts. */
  private static final int BUILD_BYTES = 64;

  private static final int NOTE_BYTES = 12;

  Hash fingerprint() {
    return held.id().fingerprint();
  }

  Release release() {
    return Release.of(status(0, 0));
  }

  /** Its release once a publisher has told these traits. */
  Release releaseWith(Traits traits) {
    List<Note> told = new ArrayList<>(notes.notes());
    told.addAll(derivedFrom(traits, 0));
    return new BuildRecord(held, codeEntries, new BuildNotes(told), 0).release();
  }

  NodeStatus.Build status(long lastUsedMs, long lastSeenInUseMs) {
    return new NodeStatus.Build(
        fingerprint(),
        held.id().epoch(),
        codeEntries,
        held.bytes(),
        lastUsedMs,
        lastSeenInUseMs,
        notes);
  }

  static BuildRecord read(Shelf shelf, Holding build) {
    BuildId id = build.id();
    List<Note> notes = new ArrayList<>();
    long code = build.entries();
    long firstNamedAtS = 0;
    for (String routine : shelf.listed(id, ROUTINES)) {
      List<Listing> listings = shelf.listings(id, routine);
      code -= listings.size();
      Note.Kind kind = Objects.requireNonNull(Note.Kind.of(routine));
      notes.addAll(decode(shelf, id, kind, listings));
      firstNamedAtS = kind == Note.Kind.NAME ? earliest(listings) : firstNamedAtS;
    }
    if (code > 0 && firstNamedAtS > 0) {
      dateByName(notes, firstNamedAtS);
    }
    BuildNotes kept = new BuildNotes(notes);
    if (kept.repair().request() > 0) {
      kept = kept.and(new BuildNotes(List.of(new Cohorts(kept).repair().note())));
    }
    long bytes =
        kept.notes().stream()
            .mapToLong(note -> NOTE_BYTES + (long) note.text().getBytes(UTF_8).length)
            .sum();
    return new BuildRecord(build, Math.max(0, code), kept, BUILD_BYTES + bytes);
  }

  private static long earliest(List<Listing> listings) {
    return listings.stream().mapToLong(Listing::hotness).min().orElse(0);
  }

  /** If no traits date the first code, the first name does. A rollback gives only a later one. */
  private static void dateByName(List<Note> notes, long atS) {
    if (notes.stream().noneMatch(note -> note.kind() == Note.Kind.PROGRAM)) {
      notes.add(new Note(Note.Kind.PROGRAM, "", 0));
    }
    notes.replaceAll(
        note ->
            note.kind() == Note.Kind.PROGRAM && note.number() == 0
                ? new Note(Note.Kind.PROGRAM, note.text(), atS)
                : note);
  }

  /** Enough of it for its code and its stand-ins, and cheaper than the build's record. */
  static Release readRelease(Shelf shelf, Holding build) {
    List<Note> notes = new ArrayList<>();
    for (Note.Kind kind : List.of(Note.Kind.NAME, Note.Kind.TRAITS)) {
      notes.addAll(decode(shelf, build.id(), kind, shelf.listings(build.id(), kind.routine())));
    }
    return new BuildRecord(build, 0, new BuildNotes(notes), 0).release();
  }

  /** The latest, which are too large to keep with each record. */
  static Traits readTraits(Shelf shelf, Holding build) {
    List<Listing> listings = shelf.listings(build.id(), Note.Kind.TRAITS.routine());
    return traitsIn(shelf, build.id(), listings).stream().findFirst().orElse(Traits.NONE);
  }

  private static List<Note> decode(
      Shelf shelf, BuildId id, Note.Kind kind, List<Listing> listings) {
    if (Latches.isNumbered(kind)) {
      return List.of(new Note(kind, "", Latches.highest(kind, listings)));
    }
    List<Note> notes = highest(shelf, id, kind, listings, BuildNotes.mostOf(kind));
    if (kind == Note.Kind.SERVICE) {
      notes.addAll(Stamps.notesOf(listings));
    } else if (kind == Note.Kind.TRAITS) {
      long firstAtS = earliest(listings);
      for (Traits traits : traitsIn(shelf, id, listings)) {
        notes.addAll(derivedFrom(traits, firstAtS));
      }
    }
    return notes;
  }

  private static List<Traits> traitsIn(Shelf shelf, BuildId id, List<Listing> listings) {
    return highest(shelf, id, Note.Kind.TRAITS, listings, BuildNotes.mostOf(Note.Kind.PROGRAM))
        .stream()
        .map(note -> Traits.parse(note.text()))
        .filter(each -> !each.isEmpty())
        .toList();
  }

  private static List<Note> derivedFrom(Traits traits, long firstAtS) {
    List<Note> notes = new ArrayList<>();
    notes.add(
        new Note(Note.Kind.PROGRAM, Objects.toString(traits.get(Traits.MAIN_CLASS), ""), firstAtS));
    // It outranks that of a node of cd585b2e, which leaves the name out.
    notes.add(new Note(Note.Kind.CODE, traits.release(), 1));
    String processor = traits.get(Traits.PROCESSOR);
    if (processor != null) {
      notes.add(new Note(Note.Kind.PROCESSOR, processor, 0));
    }
    return notes;
  }

  /**
   * Each text once, or with its last few numbers for a run. A note is left out if it is too large,
   * or its build is being retired.
   */
  private static List<Note> highest(
      Shelf shelf, BuildId build, Note.Kind kind, List<Listing> listings, int most) {
    listings.sort(Comparator.comparingLong(Listing::hotness).reversed());
    List<Note> notes = new ArrayList<>();
    Map<Long, Integer> variants = new HashMap<>();
    Map<Long, String> kept = new HashMap<>();
    Set<Hash> texts = new HashSet<>();
    long bytes = 0;
    for (int i = 0; i < listings.size() && kept.size() < most && bytes < KIND_BYTES; i++) {
      Listing listing = listings.get(i);
      int times = variants.merge(listing.variant(), 1, Integer::sum);
      Entry entry = times == 1 ? shelf.entry(build, listing.name()) : null;
      byte[] read =
          entry != null && texts.add(entry.code()) ? shelf.chunk(build, entry.code()) : null;
      bytes += read == null ? 0 : read.length;
      if (read != null && read.length <= kind.mostBytes()) {
        kept.put(listing.variant(), new String(read, UTF_8));
      }
      String text = kept.get(listing.variant());
      if (text != null && times <= (kind == Note.Kind.RUN ? TWINS : 1)) {
        notes.add(new Note(kind, text, listing.hotness()));
      }
    }
    return notes;
  }
}
