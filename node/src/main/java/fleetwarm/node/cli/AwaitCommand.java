package fleetwarm.node.cli;

import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.cli.Seeding.Outcome;
import fleetwarm.node.cli.Seeding.Verdict;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Presence;
import fleetwarm.protocol.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(
    name = "await",
    sortOptions = false,
    description = {
      "Wait until a build is seeded: somebody has vouched for its seeder's traffic, and the seeder "
          + "has saved its code.",
      "The seeder's --while, --requests or --batch says who vouches, or else 'fleetwarm vouch' does. "
          + "The exit status is 0 once the build is seeded, and otherwise 1, with the reason.",
      "Give the seeder and this command the same new --run each time, or give --auto-seed."
    },
    footerHeading = "%nExample:%n",
    footer =
        "  fleetwarm await --cache a:7400,b:7400,c:7400 --name pay-1.4.2 --run 1187 --timeout 10m")
final class AwaitCommand extends CacheCommand {
  private static final int POLL_MS = 250;
  private static final String UNWATCHED =
      "too few nodes have answered for long enough to tell which builds run; see 'fleetwarm status'";

  private final Watch watch = new Watch();

  @Mixin RunOptions run = new RunOptions();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Units.Time.class,
      description = "How long to wait: 0s, 90s, 15m. Default: 10m.")
  Duration timeout = Duration.ofMinutes(10);

  @Option(
      names = "--auto-seed",
      description =
          "In place of --run: wait for the seeders that the nodes choose. The name must be this release's alone.")
  boolean isAutomatic;

  @Option(names = "--latest", hidden = true)
  boolean takesLatest;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine command = commandLine();
    run.check(command);
    if (isAutomatic && command.getParseResult().hasMatchedOption("--run")) {
      throw new ParameterException(command, "Give either --run or --auto-seed");
    } else if ((run.id.isEmpty() && !isAutomatic) || takesLatest) {
      throw new ParameterException(
          command,
          "await cannot tell your seeder from an earlier one: give both the same new --run, or set FLEETWARM_RUN. --latest and FLEETWARM_AWAIT_LATEST are gone.");
    }
    long startNs = System.nanoTime();
    try (CacheAdmin admin = cache.connect()) {
      while (true) {
        Duration lateBy = Duration.ofNanos(System.nanoTime() - startNs).minus(timeout);
        Survey survey = new Survey(admin.status(run.name, /* hurries= */ false));
        Verdict verdict = isAutomatic ? judgeAutomatic(admin, survey) : run.in(survey).verdict();
        boolean isLate = !lateBy.isNegative();
        if (isAutomatic && verdict.outcome() == Outcome.SEEDED && !watch.isComplete()) {
          // The timeout is for the seeding, so a short one must not cut the watch short.
          isLate &= !watch.hasMajority() || lateBy.toMillis() > 2 * Presence.MEMORY_MS;
          verdict = new Verdict(Outcome.OPEN, UNWATCHED);
        }
        if (survey.isServing() && verdict.outcome() == Outcome.SEEDED) {
          command.getOut().println(verdict.words());
          return 0;
        } else if (isLate || (survey.isServing() && verdict.outcome() != Outcome.OPEN)) {
          throw new IOException(reason(survey, verdict));
        }
        Thread.sleep(POLL_MS);
      }
    }
  }

  /** Only a survey of all builds has those that lack their name, for a moment or since a retire. */
  private Verdict judgeAutomatic(CacheAdmin admin, Survey survey)
      throws IOException, InterruptedException {
    Verdict verdict = look(admin, survey);
    return verdict.outcome() == Outcome.SEEDED && watch.isComplete()
        ? look(admin, new Survey(admin.status()))
        : verdict;
  }

  private Verdict look(CacheAdmin admin, Survey survey) throws IOException, InterruptedException {
    List<Hash> builds = Progress.named(survey, run.name).stream().map(Build::fingerprint).toList();
    watch.look(admin, survey, new Request.AskPresence(run.name, builds));
    return Progress.verdict(survey, watch, run.name);
  }

  private static String reason(Survey survey, Verdict verdict) {
    if (!survey.isServing()) {
      return Survey.NOT_SERVING + " (" + survey.states() + ")";
    }
    StringBuilder reason = new StringBuilder(verdict.words());
    survey.warnings().forEach(warning -> reason.append("; ").append(warning));
    return reason.toString();
  }
}
