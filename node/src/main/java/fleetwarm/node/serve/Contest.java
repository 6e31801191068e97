package fleetwarm.node.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Run;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A build and cohort that gets seeders of its own, and what the store says of its seeding. */
record Contest(BuildId build, String cohort) {
  static final String TOPIC = "ROUND ";

  /** Of the {@link Stamps} that hold its {@link Round}. A cohort may fill a label by itself. */
  String topic() {
    return topicOf(cohort);
  }

  static String topicOf(String cohort) {
    return TOPIC + Hash.of(cohort.getBytes(UTF_8));
  }

  Round stamped(Shelf shelf) {
    return Round.of(Stamps.highest(shelf, build, topic()));
  }

  /** A seeder with {@code --seed} makes no bid, but its final note ends the first round. */
  Round noted(BuildNotes notes) {
    return hasFinalNote(notes, cohort) ? Round.SEEDED_AHEAD : Round.NONE;
  }

  static boolean hasFinalNote(BuildNotes notes, String cohort) {
    return runs(notes, cohort).stream()
        .anyMatch(run -> run.state() == Run.State.SEEDED && run.program().isEmpty());
  }

  /** Whether it has named seeders, and each has failed or has yet to make good on its evidence. */
  boolean hasOnlyUnfinishedRuns(BuildNotes notes) {
    List<Run> runs = runs(notes, cohort);
    return !runs.isEmpty()
        && runs.stream()
            .allMatch(run -> run.state() != Run.State.SEEDED && !run.detail().isEmpty());
  }

  static List<Run> runs(BuildNotes notes, String cohort) {
    Set<Long> turns = new HashSet<>(); // A run's last word comes first.
    return seedersRuns(notes)
        .filter(run -> run.cohort().equals(cohort) && turns.add(run.turn()))
        .toList();
  }

  static Stream<Run> seedersRuns(BuildNotes notes) {
    return notes.notes().stream()
        .map(Run::of)
        .filter(Objects::nonNull)
        .filter(run -> run.turn() != 0);
  }

  /** Notes are counted last, so that one which arrives meanwhile is not taken for code. */
  boolean hasCode(Shelf shelf) {
    AtomicLong entries = new AtomicLong();
    shelf.forEachRoutine(build, all -> entries.addAndGet(count(all)));
    for (Note.Kind kind : Note.Kind.values()) {
      entries.addAndGet(-count(shelf.listings(build, kind.routine())));
    }
    return entries.get() > 0;
  }

  private long count(List<Listing> listings) {
    return listings.stream().filter(listing -> listing.cohort().equals(cohort)).count();
  }
}
