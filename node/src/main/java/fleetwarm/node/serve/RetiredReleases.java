package fleetwarm.node.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Release;
import fleetwarm.node.store.Shelf;
import fleetwarm.node.store.StandIns;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Milestone;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The releases of the builds that were dropped. A release can come back with another fingerprint,
 * as on another kind of JVM, and must not pass for a new one. Its instances may also run on, and
 * must hear of its revocation. Each owner has one stand-in for these facts, so they outlast every
 * disk. Earlier releases kept them on each node's own, where they still count.
 */
final class RetiredReleases {
  /** A kind of note that no pack has. With a fingerprint, it lists that build's releases. */
  private static final String ROUTINE = "\0note RETIRED ";

  /** A build that tells no digest of its code may be of any release with its name. */
  private static final String NAMES = ROUTINE + "names";

  /** What earlier releases stored for a build whose fingerprint holds no name. */
  private static final String UNNAMED = "\1";

  private static final Note WAS_RETIRED = new Note(Note.Kind.ORDER, Milestone.RETURNED.name(), 1);

  private RetiredReleases() {}

  static void add(Store store, BuildRecord build) {
    Hash fingerprint = build.fingerprint();
    // Notes alone do not tell which code an earlier epoch had.
    if (StandIns.include(fingerprint)
        || (build.codeEntries() == 0
            && (build.held().entries() == 0 || build.held().id().epoch() > 0))) {
      return;
    }
    BuildId book = store.build(StandIns.bookOf(fingerprint)).id();
    Release release = build.release();
    for (String key : release.keys()) {
      put(store, book, ROUTINE, key);
      put(store, book, ROUTINE + fingerprint, key);
    }
    release.bareNames().forEach(name -> put(store, book, NAMES, name));
    if (!release.isNameInFingerprint()) {
      put(store, book, ROUTINE, release.code());
      put(store, book, ROUTINE + fingerprint, "");
    }
  }

  /** What a status tells of them. It may change while the build does not. */
  static List<Note> notesOn(BuildRecord build, Shelf shelf) {
    List<Note> notes = new ArrayList<>();
    BuildId book = shelf.build(StandIns.bookOf(build.fingerprint())).id();
    if (build.held().id().epoch() > 0) {
      formerReleasesOf(build.fingerprint(), book, shelf)
          .forEach(key -> notes.add(new Note(Note.Kind.FORMER_CODE, key, 0)));
    }
    if ((build.codeEntries() == 0 && !notes.isEmpty()) || hasReturned(build, book, shelf)) {
      notes.add(WAS_RETIRED);
    }
    return notes;
  }

  private static List<String> formerReleasesOf(Hash build, BuildId book, Shelf shelf) {
    List<byte[]> texts = new ArrayList<>();
    for (Listing listing : shelf.listings(book, ROUTINE + build)) {
      Entry entry = shelf.entry(book, listing.name());
      texts.add(entry == null ? null : shelf.chunk(book, entry.code()));
    }
    texts.add(shelf.note(ownNote(build, build.toString())));
    return texts.stream()
        .flatMap(Stream::ofNullable)
        .map(text -> new String(text, UTF_8).replace(UNNAMED, ""))
        .toList();
  }

  /** A build whose fingerprint holds no name has left its code, whatever its names were. */
  private static boolean hasReturned(BuildRecord build, BuildId book, Shelf shelf) {
    Release release = build.release();
    String routine = release.code().isEmpty() ? NAMES : ROUTINE;
    return Stream.of(release.keys(), release.bareNames(), List.of(release.code()))
        .flatMap(List::stream)
        .filter(key -> !key.isEmpty())
        .anyMatch(
            key ->
                shelf.entryBytes(book, entryOf(book, routine, chunkOf(key)).name()) != null
                    || shelf.note(ownNote(build.fingerprint(), key)) != null);
  }

  private static void put(Store store, BuildId book, String routine, String key) {
    Chunk chunk = chunkOf(key);
    store.putChunk(book, chunk);
    store.putEntries(book, List.of(entryOf(book, routine, chunk)));
  }

  private static Chunk chunkOf(String key) {
    return Chunk.of(key.getBytes(UTF_8));
  }

  private static Entry entryOf(BuildId book, String routine, Chunk key) {
    return Entry.of(new Label(book.fingerprint(), routine, "", 0, 0), key.hash(), List.of());
  }

  private static String ownNote(Hash fingerprint, String key) {
    return "retired "
        + Hash.of(new ByteWriter().string(Scope.ownerOf(fingerprint)).string(key).toByteArray());
  }
}
