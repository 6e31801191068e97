package fleetwarm.node.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Latches;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.RevokedReleases;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Milestone;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Traits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a build's notes from its code, for the node's status. It reads a build again only when that
 * has changed. Any thread may call it.
 */
final class NoteReader {
  private static final List<String> ROUTINES =
      Stream.of(Note.Kind.values()).map(Note.Kind::routine).toList();

  /** What the builds of one service may take of a status, whose frame all services share. */
  private static final long SERVICE_BYTES = 2 << 20;

  private static final long PAGE_BYTES = 2 << 20;
  private static final long PAGE_MS = 500;
  private static final long KEPT_BYTES = 48 << 20;

  /** Earlier releases stored texts of any size. It reads no further in a kind that has so much. */
  private static final long KIND_BYTES = 16 << 20;

  /** About what a build and a note take in a status, beside the texts. */
  private static final int BUILD_BYTES = 64;

  private static final int NOTE_BYTES = 12;

  private static final Note WAS_RETIRED = new Note(Note.Kind.ORDER, Milestone.RETURNED.name(), 1);

  /** The builds that a status has room for, and the owners of those that it has not. */
  record Selection(List<Holding> builds, Set<String> crowdedOwners) {}

  private record Reading(
      Holding build, long noteEntries, BuildNotes notes, Traits traits, long statusBytes) {
    long heapBytes() {
      return 2 * (statusBytes + traits.text().length());
    }
  }

  private record Count(Holding build, long codeEntries) {}

  private final Shelf shelf;
  private final Map<Hash, Count> counts = new ConcurrentHashMap<>();
  private final Map<Hash, Reading> readings = new ConcurrentHashMap<>();
  private final AtomicLong keptBytes = new AtomicLong();

  NoteReader(Shelf shelf) {
    this.shelf = shelf;
  }

  /** Of each service it takes the first builds, until their notes have filled its share. */
  Selection select(List<Holding> builds) {
    return select(builds, all -> false);
  }

  private Selection select(List<Holding> builds, LongPredicate isEnough) {
    long allBytes = 0;
    Selection selection = new Selection(new ArrayList<>(), new HashSet<>());
    Map<String, Long> taken = new HashMap<>();
    for (Holding build : builds.stream().filter(NoteReader::isListed).toList()) {
      String owner = Scope.ownerOf(build.id().fingerprint());
      boolean isOver = isEnough.test(allBytes);
      if (!isOver && (owner.isEmpty() || taken.getOrDefault(owner, 0L) < SERVICE_BYTES)) {
        long bytes = readingOf(build).statusBytes();
        taken.merge(owner, bytes, Long::sum);
        allBytes += bytes;
        selection.builds().add(build);
      } else if (isOver || build.bytes() > 0) {
        selection.crowdedOwners().add(owner.isEmpty() ? "no service's mark" : owner);
      }
    }
    return selection;
  }

  private static boolean isListed(Holding build) {
    return !RevokedReleases.isStandIn(build.id().fingerprint());
  }

  /** For a caller that asks for pages if any is left out, so all services together get little. */
  Selection selectBeforePages(List<Holding> builds, LongSupplier clockMs) {
    return select(builds, fills(2 * PAGE_BYTES, clockMs));
  }

  /** Notes that must come from the disk end a page sooner, since a caller waits only so long. */
  private static LongPredicate fills(long pageBytes, LongSupplier clockMs) {
    long endMs = clockMs.getAsLong() + PAGE_MS;
    return bytes -> bytes >= pageBytes || (bytes > 0 && clockMs.getAsLong() >= endMs);
  }

  /** The builds that follow one in the order of fingerprints, until their notes fill a page. */
  Selection pageAfter(@Nullable Hash last, List<Holding> builds, LongSupplier clockMs) {
    List<Holding> rest =
        builds.stream()
            .filter(NoteReader::isListed)
            .filter(build -> last == null || build.id().fingerprint().compareTo(last) > 0)
            .sorted(Comparator.comparing(build -> build.id().fingerprint()))
            .toList();
    int count = 0;
    LongPredicate isFull = fills(PAGE_BYTES, clockMs);
    for (long taken = 0; count < rest.size() && !isFull.test(taken); count++) {
      taken += readingOf(rest.get(count)).statusBytes();
    }
    return new Selection(rest.subList(0, count), Set.of());
  }

  /** The builds with entries that have this one's owner, as far as a status has room for them. */
  List<Holding> kinOf(Hash fingerprint) {
    String owner = Scope.ownerOf(fingerprint);
    return select(
            shelf.builds().stream()
                .filter(build -> build.entries() > 0)
                .filter(build -> Scope.ownerOf(build.id().fingerprint()).equals(owner))
                .sorted(Comparator.comparingLong(Holding::lastSequence).reversed())
                .toList())
        .builds();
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

  /** The entries that are no notes. It reads no text, and so takes little memory. */
  long codeEntries(Holding build) {
    if (build.entries() == 0) {
      counts.remove(build.id().fingerprint());
      return 0;
    }
    return counts
        .compute(
            build.id().fingerprint(),
            (fingerprint, last) -> last != null && last.build().equals(build) ? last : count(build))
        .codeEntries();
  }

  private Count count(Holding build) {
    Reading known = readings.get(build.id().fingerprint());
    long notes =
        known != null && known.build().equals(build)
            ? known.noteEntries()
            : shelf.listed(build.id(), ROUTINES).stream()
                .mapToLong(routine -> shelf.listings(build.id(), routine).size())
                .sum();
    return new Count(build, Math.max(0, build.entries() - notes));
  }

  SeededBuild seeded(Holding build) {
    return new SeededBuild(status(build, 0, 0), readingOf(build).traits());
  }

  private Reading readingOf(Holding build) {
    // The same few go again and again, so a pass over too many builds still finds most of the rest.
    if (keptBytes.get() > KEPT_BYTES) {
      for (Iterator<Hash> all = readings.keySet().iterator();
          all.hasNext() && keptBytes.get() > KEPT_BYTES - PAGE_BYTES; ) {
        Reading gone = readings.remove(all.next());
        keptBytes.addAndGet(gone == null ? 0 : -gone.heapBytes());
      }
    }
    return readings.compute(
        build.id().fingerprint(),
        (fingerprint, last) -> {
          if (last != null && last.build().equals(build)) {
            return last;
          }
          Reading next = read(build);
          keptBytes.addAndGet(next.heapBytes() - (last == null ? 0 : last.heapBytes()));
          return next;
        });
  }

  private Reading read(Holding build) {
    BuildId id = build.id();
    List<Note> notes = new ArrayList<>();
    Traits traits = Traits.NONE;
    long count = 0;
    Set<String> listed = shelf.listed(id, ROUTINES);
    for (Note.Kind kind : Note.Kind.values()) {
      if (!listed.contains(kind.routine())) {
        continue;
      }
      List<Listing> listings = shelf.listings(id, kind.routine());
      count += listings.size();
      if (Latches.isNumbered(kind)) {
        notes.add(new Note(kind, "", Latches.highest(shelf, id, kind)));
      } else if (kind == Note.Kind.TRAITS) {
        List<Traits> told =
            highest(id, kind, listings, BuildNotes.mostOf(Note.Kind.PROGRAM)).stream()
                .map(note -> Traits.parse(note.text()))
                .filter(each -> !each.isEmpty())
                .toList();
        long firstAtS = listings.stream().mapToLong(Listing::hotness).min().orElse(0);
        told.forEach(each -> notes.addAll(derivedFrom(each, firstAtS)));
        if (told.stream().anyMatch(each -> RetiredReleases.have(shelf, id.fingerprint(), each))) {
          notes.add(WAS_RETIRED);
        }
        traits = told.isEmpty() ? Traits.NONE : told.get(0);
      } else {
        notes.addAll(highest(id, kind, listings, BuildNotes.mostOf(kind)));
      }
      if (kind == Note.Kind.SERVICE) {
        notes.addAll(Stamps.orderOf(listings));
      }
    }
    if (build.entries() <= count && RetiredReleases.sawTheEndOf(shelf, id.fingerprint())) {
      notes.add(WAS_RETIRED);
    }
    BuildNotes kept = new BuildNotes(notes);
    long bytes =
        kept.notes().stream()
            .mapToLong(note -> NOTE_BYTES + (long) note.text().getBytes(UTF_8).length)
            .sum();
    return new Reading(build, count, kept, traits, BUILD_BYTES + bytes);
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

  /** Each text once. A note is left out if it is too large, or its build is being retired. */
  private List<Note> highest(BuildId build, Note.Kind kind, List<Listing> listings, int most) {
    listings.sort(Comparator.comparingLong(Listing::hotness).reversed());
    List<Note> notes = new ArrayList<>();
    Set<Long> variants = new HashSet<>();
    Set<Hash> texts = new HashSet<>();
    long bytes = 0;
    for (int i = 0; i < listings.size() && notes.size() < most && bytes < KIND_BYTES; i++) {
      Listing listing = listings.get(i);
      Entry entry = variants.add(listing.variant()) ? shelf.entry(build, listing.name()) : null;
      byte[] text =
          entry != null && texts.add(entry.code()) ? shelf.chunk(build, entry.code()) : null;
      bytes += text == null ? 0 : text.length;
      if (text != null && text.length <= kind.mostBytes()) {
        notes.add(new Note(kind, new String(text, UTF_8), listing.hotness()));
      }
    }
    return notes;
  }
}
