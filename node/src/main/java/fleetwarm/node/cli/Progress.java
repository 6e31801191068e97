package fleetwarm.node.cli;

import fleetwarm.node.cli.Seeding.Outcome;
import fleetwarm.node.cli.Seeding.Verdict;
import fleetwarm.node.serve.AutoSeeding;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Traits;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Tells how far an automatic seeding is. */
final class Progress {
  private Progress() {}

  /**
   * Judges the builds of that name that instances run, or all of them if none runs. A build gets
   * its name a moment after its first code, and before that code only its instances tell it.
   */
  static Verdict verdict(Survey survey, List<Fleet> fleets, String name) throws IOException {
    String release = Traits.releaseNamed(name);
    List<Build> named =
        survey.builds().stream()
            .filter(
                each ->
                    each.notes().names().contains(name) || each.notes().code().endsWith(release))
            .toList();
    NodeStatus.checkOneService(named, name);
    Map<Hash, Long> seeders = seedersOf(fleets);
    List<Build> running =
        named.stream().filter(build -> seeders.containsKey(build.fingerprint())).toList();
    List<Build> judged = running.isEmpty() ? named : running;
    if (judged.isEmpty()) {
      return new Verdict(
          Outcome.OPEN,
          "no build named '"
              + name
              + "' has code; start instances with --auto-seed and that --name");
    }
    Outcome outcome =
        judged.stream().map(Progress::outcomeOf).min(Comparator.naturalOrder()).orElseThrow();
    for (Fleet fleet : fleets) {
      if (outcome == Outcome.SEEDED && awaitsCode(fleet, name, judged)) {
        return new Verdict(
            Outcome.OPEN,
            "instances named '%s' run the build %s, which has no code yet"
                .formatted(name, fleet.fingerprint()));
      }
    }
    return new Verdict(
        outcome,
        judged.stream().map(build -> describe(build, seeders)).collect(Collectors.joining("; ")));
  }

  private static boolean awaitsCode(Fleet fleet, String name, List<Build> seeded) {
    return Scope.ownerOf(fleet.fingerprint()).equals(Scope.ownerOf(seeded.get(0).fingerprint()))
        && seeded.stream().noneMatch(build -> build.fingerprint().equals(fleet.fingerprint()))
        && fleet.byState().keySet().stream().anyMatch(state -> state.contains(Census.naming(name)));
  }

  /** How many seeders each running build has. */
  static Map<Hash, Long> seedersOf(List<Fleet> fleets) {
    return fleets.stream()
        .collect(
            Collectors.toMap(
                Fleet::fingerprint, fleet -> fleet.byState().getOrDefault(Census.SEEDING, 0L)));
  }

  static long percentOf(Build build) {
    return AutoSeeding.of(build.notes()).hasFinished() ? 100 : build.notes().seededPercent();
  }

  private static Outcome outcomeOf(Build build) {
    AutoSeeding stage = AutoSeeding.orAhead(build.notes());
    if (build.notes().revoked() || stage == AutoSeeding.GIVEN_UP) {
      return Outcome.FAILED;
    }
    return stage == AutoSeeding.DONE && build.entries() > 0 ? Outcome.SEEDED : Outcome.OPEN;
  }

  static String describe(Build build, Map<Hash, Long> seeders) {
    String atWork = " (seeders: " + seeders.getOrDefault(build.fingerprint(), 0L) + ")";
    String stage =
        switch (AutoSeeding.orAhead(build.notes())) {
          case GIVEN_UP -> "has lost too many seeders, so retire it to try again";
          case SEEDING -> "is being seeded" + atWork;
          case RESEEDING -> "is being seeded again" + atWork;
          case DONE -> "is seeded";
          case NONE -> "has had no seeder that the nodes chose";
        };
    return "%s %s: %d entries are saved"
        .formatted(
            Survey.title(build), build.notes().revoked() ? "is revoked" : stage, build.entries());
  }
}
