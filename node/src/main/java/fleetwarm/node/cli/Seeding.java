package fleetwarm.node.cli;

import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Run;
import fleetwarm.protocol.Run.State;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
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

  enum Outcome {
    SEEDED,
    FAILED,
    OPEN
  }

  record Verdict(Outcome outcome, String words) {}

  /** A run's last word, and the build in which it stands. */
  record Report(Run run, Build build) {}

  private final String name;
  private final String id;

  /** The latest of each program, the latest first. Those before the declared service's are out. */
  private final List<Report> reports;

  /** With an empty {@code id}, any run of that name may count. */
  Seeding(Survey survey, String name, String id) throws IOException {
    this.name = name;
    this.id = id;
    List<Build> builds =
        survey.builds().stream().filter(build -> !build.notes().runs(name).isEmpty()).toList();
    NodeStatus.checkOneService(builds, name);
    Set<String> programs = new HashSet<>();
    reports =
        builds.stream()
            .flatMap(build -> build.notes().runs(name).stream().map(run -> new Report(run, build)))
            .filter(report -> id.isEmpty() || report.run.id().equals(id))
            .sorted(
                Comparator.comparingLong((Report report) -> -report.run.turn())
                    .thenComparingLong(report -> -report.build.notes().namedAtS(name))
                    .thenComparing(report -> report.run.state()))
            .filter(report -> !programs.contains("") && programs.add(report.run.program()))
            .toList();
  }

  /** The runs that may be the service's. A probe or a build step is out once it has exited well. */
  List<Report> candidates() {
    return reports.stream().filter(report -> report.run.state() != State.LEFT).toList();
  }

  Verdict verdict() {
    List<Report> candidates = candidates();
    if (reports.isEmpty()) {
      return new Verdict(
          Outcome.OPEN,
          "no seeder named '%s'%s has reported; start one with this cache and a key that may publish"
              .formatted(name, id.isEmpty() ? "" : " with --run " + id));
    } else if (candidates.size() <= 1) {
      return verdict((candidates.isEmpty() ? reports : candidates).get(0));
    }
    boolean isOver = candidates.stream().allMatch(each -> verdict(each).outcome == Outcome.FAILED);
    return new Verdict(
        isOver ? Outcome.FAILED : Outcome.OPEN,
        candidates.stream()
            .map(each -> verdict(each).words)
            .collect(
                Collectors.joining(
                    "; ", "several programs seed under this name, so " + ADD_PROGRAM + ": ", "")));
  }

  private Verdict verdict(Report report) {
    Run run = report.run;
    String seeder = "the seeder of '" + name + "'";
    seeder += run.program().isEmpty() ? " " : " (" + run.program() + ") ";
    String saved = report.build.entries() + " entries are saved";
    boolean hasSource = !run.detail().isEmpty();
    Verdict noSource =
        failed(seeder + "has no source of evidence for its traffic; " + ADD_EVIDENCE);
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
      case LEFT ->
          hasSource
              ? open(
                  seeder + "has exited, and may be a probe or build step; if not, " + ADD_PROGRAM)
              : noSource;
      case ENDED -> hasSource ? failed(seeder + "has ended without " + run.detail()) : noSource;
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
