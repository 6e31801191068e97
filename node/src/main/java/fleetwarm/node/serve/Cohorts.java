package fleetwarm.node.serve;

import fleetwarm.node.store.Listing;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Repair;
import fleetwarm.protocol.Run;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The stored state of the seeding of each cohort of one build. Nodes and tools all read it here. It
 * comes from numbers that only grow, so the order of their arrival cannot matter. A cohort is known
 * by its {@link #tagOf tag}, and one that is not listed is not seeded. See
 * journal/one-state-of-seeding.md.
 */
public final class Cohorts {
  /** Stands for those of which the notes cannot tell, as they list none or too many. */
  public static final String UNLISTED = "";

  /** Before a tag, for the last finished round of a cohort whose latest is open. */
  private static final String FINISHED = "done ";

  private final BuildNotes notes;
  private final Map<String, Round> latest = new HashMap<>();
  private final Map<String, Round> finished = new HashMap<>();

  /** Those of the seeders with {@code --seed}. */
  private final Set<String> declared = new HashSet<>();

  /** Those of them with a final note, be it of a program that may not be the service. */
  private final Set<String> vouchedFor = new HashSet<>();

  public Cohorts(BuildNotes notes) {
    this.notes = notes;
    for (Note note : notes.rounds()) {
      Round round = Round.of(note.number());
      String tag = note.text().replace(FINISHED, "");
      latest.merge(tag, round, Round::orLater);
      if (round.isDone()) {
        finished.merge(tag, round, Round::orLater);
      }
    }
    for (String cohort : Contest.seedersRuns(notes).map(Run::cohort).distinct().toList()) {
      declared.add(tagOf(cohort));
      if (Contest.runs(notes, cohort).stream().anyMatch(run -> run.state() == Run.State.SEEDED)) {
        vouchedFor.add(tagOf(cohort));
      }
      if (Contest.hasFinalNote(notes, cohort)) {
        finished.putIfAbsent(tagOf(cohort), Round.SEEDED_AHEAD);
      }
    }
  }

  public static String tagOf(String cohort) {
    return tagOfTopic(Contest.topicOf(cohort));
  }

  private static String tagOfTopic(String topic) {
    return Integer.toHexString(topic.hashCode());
  }

  /** What a status tells of the rounds among a build's stamps. */
  static List<Note> notesOf(List<Listing> stamps) {
    Map<String, Long> highest = new HashMap<>();
    stamps.forEach(stamp -> highest.merge(stamp.cohort(), stamp.hotness(), Math::max));
    List<Note> notes = new ArrayList<>();
    for (Listing stamp : stamps) {
      if (stamp.cohort().startsWith(Contest.TOPIC)) {
        String tag = tagOfTopic(stamp.cohort());
        notes.add(new Note(Note.Kind.ROUND, tag, stamp.hotness()));
        if (Round.of(stamp.hotness()).isDone()
            && !Round.of(highest.getOrDefault(stamp.cohort(), 0L)).isDone()) {
          notes.add(new Note(Note.Kind.ROUND, FINISHED + tag, stamp.hotness()));
        }
      }
    }
    return notes;
  }

  /** It is never empty. */
  public Set<String> tags() {
    Set<String> tags = new HashSet<>(latest.keySet());
    tags.addAll(declared);
    if (tags.isEmpty() || notes.rounds().size() >= BuildNotes.mostOf(Note.Kind.ROUND)) {
      tags.add(UNLISTED);
    }
    return tags;
  }

  /** The cohorts that count whether they run or not, since the operator alone seeds this build. */
  public Set<String> required() {
    return hasChosenSeeders() ? Set.of() : declared;
  }

  public boolean hasChosenSeeders() {
    return latest.values().stream().anyMatch(round -> round.count() > 0);
  }

  public boolean hasAnOpenRound() {
    return latest.values().stream().anyMatch(round -> round.count() > 0 && !round.isDone());
  }

  /** Whether the build could pass for seeded because it has other cohorts, but not this one. */
  boolean overlooks(String cohort) {
    Set<String> tags = tags();
    return !tags.contains(UNLISTED) && !tags.contains(tagOf(cohort));
  }

  /**
   * Whether some seeder has finished in each. A gate also needs to know that it was the service.
   */
  public boolean haveFinished(Collection<String> tags) {
    return tags.stream().allMatch(tag -> stageOf(tag).hasFinished() || vouchedFor.contains(tag));
  }

  public AutoSeeding stageOf(Collection<String> tags) {
    return tags.stream().map(this::stageOf).min(Comparator.naturalOrder()).orElse(AutoSeeding.NONE);
  }

  public AutoSeeding stageOf(String tag) {
    int request = notes.repair().request();
    Round round = latest.getOrDefault(tag, Round.NONE);
    Round done = finished.getOrDefault(tag, isOfOldSeeders(round) ? Round.SEEDED_AHEAD : round);
    if (done.isDone() && done.request() >= request) {
      return AutoSeeding.DONE;
    } else if (round.deaths() >= Losses.MOST_DEATHS && round.request() >= request) {
      return AutoSeeding.GIVEN_UP;
    } else if (done.isDone()) {
      return AutoSeeding.RESEEDING;
    }
    return round.count() > 0 ? AutoSeeding.SEEDING : AutoSeeding.NONE;
  }

  /** Seeders of early releases told a share of the build, and named no cohort. */
  private boolean isOfOldSeeders(Round round) {
    return declared.isEmpty() && notes.seededPercent() == 100 && round.count() != 1;
  }

  /** The stored one, or the next once each cohort that had been seeded has met its request. */
  Repair repair() {
    Repair stored = notes.repair();
    List<AutoSeeding> stages = tags().stream().map(this::stageOf).toList();
    return stages.contains(AutoSeeding.DONE) && !stages.contains(AutoSeeding.RESEEDING)
        ? stored.afterSeeding()
        : stored;
  }
}
