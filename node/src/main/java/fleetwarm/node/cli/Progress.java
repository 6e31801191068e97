package fleetwarm.node.cli;

import fleetwarm.node.cli.Seeding.Outcome;
import fleetwarm.node.cli.Seeding.Verdict;
import fleetwarm.node.serve.AutoSeeding;
import fleetwarm.node.serve.Cohorts;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Phrase;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Traits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How far the seeding of one build is. It judges the cohorts that may be running, or all if none
 * does.
 */
final class Progress {
  private final Build build;
  private final Watch watch;
  private final Cohorts cohorts;
  private final Set<String> seen;
  private final Set<String> judged;
  private final boolean mayRun;

  Progress(Build build, Watch watch) {
    this.build = build;
    this.watch = watch;
    cohorts = new Cohorts(build.notes());
    seen = watch.seenOf(build.fingerprint(), cohorts);
    Set<String> running = watch.mayRun(build.fingerprint(), cohorts);
    mayRun = !running.isEmpty();
    judged = mayRun ? running : cohorts.tags();
  }

  /** Those that have the name, or had it before a retire, or will have it in a moment. */
  static List<Build> named(Survey survey, String name) {
    String release = Traits.releaseNamed(name);
    return survey.builds().stream()
        .filter(
            build ->
                build.notes().mentions(name)
                    || build.notes().code().endsWith(release)
                    || build.notes().formerReleases().stream().anyMatch(r -> r.endsWith(release)))
        .toList();
  }

  /** Judges the builds of a name that may be running, or all if none is seen to. */
  static Verdict verdict(Survey survey, Watch watch, String name) throws IOException {
    List<Build> named = new ArrayList<>(named(survey, name));
    List<Build> stored = named.stream().filter(build -> isKnownAs(name, build)).toList();
    NodeStatus.checkOneService(stored, name);
    if (stored.isEmpty()) {
      return new Verdict(
          Outcome.OPEN,
          "no build named '%s' has code; start instances with --auto-seed and that --name"
              .formatted(name));
    }
    // Before its first code, only its instances tell a build's name.
    for (Hash told : watch.builds()) {
      if (named.stream().noneMatch(build -> build.fingerprint().equals(told))) {
        named.add(new Build(told, 0, 0, 0, 0, 0, BuildNotes.NONE));
      }
    }
    String owner = Scope.ownerOf(stored.get(0).fingerprint());
    List<Progress> all =
        named.stream()
            .filter(build -> Scope.ownerOf(build.fingerprint()).equals(owner))
            .map(build -> new Progress(build, watch))
            .filter(each -> each.isSeen() || stored.contains(each.build))
            .toList();
    boolean isAnySeen = all.stream().anyMatch(Progress::isSeen);
    List<Progress> judged = all.stream().filter(each -> each.mayRun || !isAnySeen).toList();
    return new Verdict(
        judged.stream()
            .map(each -> each.outcome(/* isFinal= */ !isAnySeen))
            .min(Comparator.naturalOrder())
            .orElseThrow(),
        judged.stream().map(Progress::describe).collect(Collectors.joining("; ")));
  }

  private static boolean isKnownAs(String name, Build build) {
    return build.entries() > 0 || build.notes().names().contains(name);
  }

  boolean isSeen() {
    return !seen.isEmpty();
  }

  boolean hasChosenSeeders() {
    return cohorts.hasChosenSeeders();
  }

  AutoSeeding stage() {
    AutoSeeding stage = cohorts.stageOf(judged);
    return stage.hasFinished() && build.entries() == 0 ? AutoSeeding.NONE : stage;
  }

  private boolean hasFinished() {
    return build.entries() > 0 && cohorts.haveFinished(judged);
  }

  /** Seeders of early releases told shares below 100. */
  long percent() {
    if (build.notes().revoked()) {
      return 0;
    }
    return hasFinished() ? 100 : build.notes().seededPercent() % 100;
  }

  /** Whether it is not seeded, but a seeder has been chosen or some cohort has finished. */
  boolean isPartly() {
    return !hasFinished()
        && (hasChosenSeeders()
            || cohorts.tags().stream().anyMatch(tag -> cohorts.stageOf(tag).hasFinished()));
  }

  /** What cannot be seeded fails a wait, unless it may yet turn out to have ended. */
  private Outcome outcome(boolean isFinal) {
    if (!build.notes().revoked() && stage() != AutoSeeding.GIVEN_UP) {
      return stage() == AutoSeeding.DONE ? Outcome.SEEDED : Outcome.OPEN;
    }
    boolean runs =
        build.notes().revoked() ? isSeen() : cohorts.stageOf(seen) == AutoSeeding.GIVEN_UP;
    return runs || isFinal ? Outcome.FAILED : Outcome.OPEN;
  }

  String describe() {
    String words =
        switch (stage()) {
          case GIVEN_UP ->
              "has lost too many seeders, so mend the cause and run 'fleetwarm reseed'";
          case SEEDING -> "is being seeded";
          case RESEEDING -> "is being seeded again";
          case DONE -> "is seeded";
          case NONE -> "has had no seeder that finished or that the nodes chose";
        };
    if (build.notes().revoked()) {
      words = "is revoked";
    } else if (build.entries() == 0) {
      words = "has no code yet";
    } else if (stage() != AutoSeeding.DONE) {
      words += whichCohorts();
    }
    return "%s %s: %d entries are saved".formatted(Survey.title(build), words, build.entries());
  }

  private String whichCohorts() {
    List<String> behind = judged.stream().filter(tag -> cohorts.stageOf(tag) == stage()).toList();
    String names =
        behind.stream()
            .map(tag -> watch.nameOf(build.fingerprint(), tag))
            .filter(cohort -> !cohort.isEmpty())
            .sorted()
            .collect(Collectors.joining("', '"));
    if (!names.isEmpty()) {
      return " (in the cohort '" + Phrase.of(names) + "')";
    }
    return behind.stream().anyMatch(seen::contains) || watch.knowsWhatHasEnded()
        ? ""
        : " (in a cohort that may still run, as a node is missing or has only just come back)";
  }
}
