package fleetwarm.node.serve;

import fleetwarm.node.replica.View;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Answer.Found;
import fleetwarm.protocol.BuildName;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request.Inherit;
import fleetwarm.protocol.Scope;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the profiles that a seeder starts from: the latest of its service, and of its cohort if
 * that has any. Its own build's come first, as they tell it that the build is seeded again. Any
 * thread may call it.
 */
final class Forebears {
  private record Candidate(Hash build, Listing profiles) {}

  /** Profiles from a clock that is further ahead come last, or they would hide all later ones. */
  private static final long MOST_AHEAD_MS = 600_000;

  private final Shelf shelf;
  private final BuildRecords records;
  private final Revocations revocations;

  Forebears(Shelf shelf, BuildRecords records, Revocations revocations) {
    this.revocations = revocations;
    this.shelf = shelf;
    this.records = records;
  }

  /** A node that is behind may have missed that a build is revoked. */
  Answer answer(Inherit heir, View view) {
    if (!view.isComplete()) {
      return View.UNSURE;
    }
    Found found = find(heir);
    return found.entries().stream().anyMatch(entry -> view.lags(entry.label().fingerprint()))
        ? new Answer.Refused(Answer.Reason.BUSY, "the node is still copying the earlier build")
        : found;
  }

  Found find(Inherit heir) {
    long nowMs = System.currentTimeMillis();
    return records.kinOf(heir.fingerprint(), heir.program()).stream()
        .filter(build -> isOfItsService(build, heir))
        .flatMap(this::candidatesIn)
        .filter(one -> !revocations.has(one.build))
        .max(
            Comparator.comparing((Candidate one) -> one.profiles.cohort().equals(heir.cohort()))
                .thenComparing(one -> one.build.equals(heir.fingerprint()))
                .thenComparing(one -> one.profiles.hotness() <= nowMs + MOST_AHEAD_MS)
                .thenComparingLong(one -> one.profiles.hotness()))
        .map(best -> Fetch.byName(shelf, best.build, best.profiles.name()))
        .orElse(new Found(List.of(), List.of(), /* truncated= */ false));
  }

  /** Its key says which service a build is of. With the fleet key, only its name can. */
  private boolean isOfItsService(BuildRecord build, Inherit heir) {
    String owner = Scope.ownerOf(heir.fingerprint());
    BuildNotes notes = build.notes();
    List<String> names = notes.names().isEmpty() ? List.of("") : notes.names();
    return !owner.isEmpty()
        || names.stream().map(BuildName::stemOf).anyMatch(BuildName.stemOf(heir.name())::equals);
  }

  private Stream<Candidate> candidatesIn(BuildRecord build) {
    return shelf.listings(build.held().id(), Note.Kind.PROFILES.routine()).stream()
        .map(listing -> new Candidate(build.fingerprint(), listing));
  }
}
