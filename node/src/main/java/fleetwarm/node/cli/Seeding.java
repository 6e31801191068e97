package fleetwarm.node.cli;

import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Run;
import fleetwarm.protocol.Run.State;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What the notes of the runs under one name come to. */
final class Seeding {
  private static final String ADD_EVIDENCE =
      "give the seeder --seed with --while COMMAND, --requests N or --batch, or send it its"
          + " traffic and then run 'fleetwarm vouch'";
  private static final String ADD_PROGRAM =
      "add --program, with the service's main class or jar, to the seeder's options";

  /** Of several cohorts' outcomes, the first in this order is that of them all. */
  enum Outcome {
    FAILED,
    OPEN,
    SEEDED
  }

  record Verdict(Outcome outcome, String words) {}

  /** A run's last word, and the build in which it stands. */
  record Report(Run run, Build build) {
    /** Whether this seeder may still run, or an earlier one that was started alike. */
    boolean hasAnOpenTwin() {
      return build.notes().runs(run.name()).stream()
          .anyMatch(other -> other.isTwinOf(run) && other.isOpen());
    }
  }

  private final String name;
  private final String id;

  /** The reports of each cohort, the latest first. */
  private final Collection<List<Report>> cohorts;

  /** With an empty {@code id}, any run of that name may count. */
  Seeding(Survey survey, String name, String id) throws IOException {
    this.name = name;
    this.id = id;
    List<Build> builds =
        survey.builds().stream().filter(build -> !build.notes().runs(name).isEmpty()).toList();
    NodeStatus.checkOneService(builds, name);
    List<Report> all =
        builds.stream()
            .flatMap(build -> build.notes().runs(name).stream().map(run -> new Report(run, build)))
            .filter(report -> id.isEmpty() || report.run.id().equals(id))
            .sorted(
                Comparator.comparingLong((Report report) -> -report.run.turn())
                    .thenComparingLong(report -> -report.build.notes().namedAtS(name))
                    .thenComparing(report -> report.run.state()))
            .toList();
    cohorts =
        all.stream()
            .filter(report -> report.run.turn() != 0 || all.get(0).run.turn() == 0)
            .collect(
                Collectors.groupingBy(
                    report -> report.run.cohort(), LinkedHashMap::new, Collectors.toList()))
            .values();
  }

  /** The runs that may be the service's. */
  List<Report> candidates() {
    return cohorts.stream().flatMap(reports -> candidates(reports).stream()).toList();
  }

  /** The same for each build by itself: a release may run on several kinds of JVM. */
  List<Report> candidatesOfEachBuild() {
    return cohorts.stream()
        .flatMap(
            reports ->
                reports.stream()
                    .collect(Collectors.groupingBy(report -> report.build.fingerprint()))
                    .values()
                    .stream())
        .flatMap(reports -> candidates(reports).stream())
        .toList();
  }

  /**
   * The latest of each program, back to the declared service's. A probe or a build step is out once
   * it has exited well.
   */
  private static List<Report> candidates(List<Report> reports) {
    Set<String> programs = new HashSet<>();
    return reports.stream()
        .filter(report -> !programs.contains("") && programs.add(report.run.program()))
        .filter(report -> report.run.state() != State.LEFT)
        .toList();
  }

  Verdict verdict() {
    String nobody =
        "no seeder named '%s'%s has reported; start one with this cache and a key that may publish"
            .formatted(name, id.isEmpty() ? "" : " with --run " + id);
    return cohorts.stream()
        .map(this::verdict)
        .min(Comparator.comparing(Verdict::outcome))
        .orElse(open(nobody));
  }

  private Verdict verdict(List<Report> cohort) {
    List<Verdict> verdicts = candidates(cohort).stream().map(this::verdict).toList();
    if (verdicts.isEmpty()) {
      return verdict(cohort.get(0));
    } else if (verdicts.size() == 1) {
      return verdicts.get(0);
    }
    boolean isOver = verdicts.stream().allMatch(one -> one.outcome == Outcome.FAILED);
    return new Verdict(
        isOver ? Outcome.FAILED : Outcome.OPEN,
        verdicts.stream()
            .map(Verdict::words)
            .collect(
                Collectors.joining(
                    "; ", "several programs seed under this name, so " + ADD_PROGRAM + ": ", "")));
  }

  private Verdict verdict(Report report) {
    Run run = report.run;
    String seeder = "the seeder of '" + name + "'";
    seeder += run.cohort().isEmpty() ? "" : " for the cohort '" + run.cohort() + "'";
    seeder += run.program().isEmpty() ? " " : " (" + run.program() + ") ";
    String saved = report.build.entries() + " entries are saved";
    boolean hasSource = !run.detail().isEmpty();
    Verdict noSource =
        failed(seeder + "has no source of evidence for its traffic; " + ADD_EVIDENCE);
    if (run.program().isEmpty() && report.build.notes().revoked()) {
      return failed(seeder + "has a revoked build, of which no instance gets code");
    } else if (report.build.notes().mayLackRunsBefore(run)) {
      return failed(
          "the build of '" + name + "' has more cohorts than the nodes can list; seed fewer");
    } else if (!run.program().isEmpty()) {
      String more = run.state() == State.UNABLE ? "; also, it cannot seed: " + run.detail() : "";
      return failed(
          seeder
              + "has its options from the environment, and so may be a probe or build step; "
              + (ADD_PROGRAM + (hasSource ? more : "; also, " + noSource.words)));
    }
    return switch (run.state()) {
      case UNABLE -> failed(seeder + "cannot seed: " + run.detail());
      case FAILED -> failed(seeder + "has failed: " + run.detail());
      case SEEDED ->
          report.build.entries() == 0
              ? failed(seeder + "has saved no code, as its traffic made nothing hot")
              : new Verdict(
                  Outcome.SEEDED,
                  "'%s' (%.16s) is seeded: %s, and the evidence is %s"
                      .formatted(name, report.build.fingerprint(), saved, run.detail()));
      case LEFT, ENDED ->
          hasSource ? failed(seeder + "has ended without " + run.detail()) : noSource;
      case SAVING -> open(seeder + "is vouched for, but has not saved all its code: " + saved);
      case VOUCHED -> open(seeder + "is vouched for, but has not answered; it must still run");
      case WAITING ->
          hasSource ? open(seeder + "waits for " + run.detail() + ": " + saved) : noSource;
    };
  }

  private static Verdict failed(String words) {
    return new Verdict(Outcome.FAILED, words);
  }

  private static Verdict open(String words) {
    return new Verdict(Outcome.OPEN, words);
  }
}
