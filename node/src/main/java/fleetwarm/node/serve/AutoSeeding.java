package fleetwarm.node.serve;

import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Note;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * How far the seeders that the nodes choose have got with a build. Of its cohorts' stages, the
 * first in this order counts.
 */
public enum AutoSeeding {
  /** So many seeders have died that no more are chosen. */
  GIVEN_UP,
  SEEDING,
  /** It had been seeded, and a later round is open or has been asked for. */
  RESEEDING,
  DONE,
  /** No seeder has been chosen. */
  NONE;

  public static AutoSeeding of(BuildNotes notes) {
    return of(notes, notes.rounds().stream().map(Round::of).toList());
  }

  /** The same, but done if seeders with {@code --seed} have finished, so that none is chosen. */
  public static AutoSeeding orAhead(BuildNotes notes) {
    return notes.rounds().isEmpty() && Contest.isSeededAhead(notes)
        ? of(notes, List.of(Round.done(1, 0)))
        : of(notes);
  }

  private static AutoSeeding of(BuildNotes notes, List<Round> rounds) {
    AutoSeeding stage =
        rounds.stream().map(AutoSeeding::of).min(Comparator.naturalOrder()).orElse(NONE);
    if (stage != DONE) {
      return stage;
    } else if (rounds.size() >= BuildNotes.mostOf(Note.Kind.ROUND)) {
      return SEEDING; // A full list may have lost the cohorts that are furthest behind.
    }
    int request = notes.repair().request();
    return rounds.stream().anyMatch(round -> round.request() >= request) ? DONE : RESEEDING;
  }

  private static AutoSeeding of(Round round) {
    if (round.isDone()) {
      return DONE;
    } else if (round.deaths() >= Losses.MOST_DEATHS) {
      return GIVEN_UP;
    }
    return round.count() > 1 ? RESEEDING : SEEDING;
  }

  /** Whether a seeder has finished, whatever a later round does. */
  public boolean hasFinished() {
    return this == DONE || this == RESEEDING;
  }

  public boolean isOpen() {
    return compareTo(DONE) < 0;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
