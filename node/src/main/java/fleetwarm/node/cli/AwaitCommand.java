package fleetwarm.node.cli;

import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.cli.Seeding.Outcome;
import fleetwarm.node.cli.Seeding.Verdict;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "await",
    sortOptions = false,
    description = {
      "Wait until a build is seeded: somebody has vouched for its seeder's traffic, and the seeder "
          + "has saved its code.",
      "The seeder's --while, --requests or --batch says who vouches, or else 'fleetwarm vouch' does. "
          + "The exit status is 0 once the build is seeded, and otherwise 1, with the reason.",
      "Give the seeder and this command a new --run each time. Without it, a build that is seeded already passes only with --latest."
    },
    footerHeading = "%nExample:%n",
    footer =
        "  fleetwarm await --cache a:7400,b:7400,c:7400 --name pay-1.4.2 --run 1187 --timeout 10m")
final class AwaitCommand implements Callable<Integer> {
  private static final int POLL_MS = 250;

  /** The time that a seeder which was started with this command has to replace an older answer. */
  private static final int HOLD_S = 10;

  /** A missing option should be told soon. */
  private static final int NO_SOURCE_HOLD_S = 5;

  @Mixin CacheOptions cache = new CacheOptions();
  @Mixin RunOptions run = new RunOptions();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Units.Time.class,
      description = "How long to wait: 0s, 90s, 15m. Default: 10m.")
  Duration timeout = Duration.ofMinutes(10);

  @Option(
      names = "--latest",
      defaultValue = "${env:FLEETWARM_AWAIT_LATEST:-false}",
      fallbackValue = "true",
      description =
          "In place of --run: the name is new, or its seeder has reached the cache, so the latest "
              + "seeder is the right one. Default: FLEETWARM_AWAIT_LATEST, or false.")
  boolean takesLatest;

  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine command = Objects.requireNonNull(spec).commandLine();
    run.check(command);
    long startNs = System.nanoTime();
    try (CacheAdmin admin = cache.connect()) {
      boolean mayBeOld = run.id.isEmpty();
      boolean mayPass = takesLatest || !run.id.isEmpty();
      Duration servesSince = Duration.ZERO;
      while (true) {
        Duration waited = Duration.ofNanos(System.nanoTime() - startNs);
        boolean isLate = timeout.compareTo(waited) <= 0;
        Survey survey = new Survey(admin.status());
        Verdict verdict = run.in(survey).verdict();
        boolean isOpen = verdict.outcome() == Outcome.OPEN;
        int holdS = verdict.outcome() == Outcome.NO_SOURCE ? NO_SOURCE_HOLD_S : HOLD_S;
        if (survey.isServing()) {
          mayPass |= verdict.outcome() != Outcome.SEEDED;
          mayBeOld &= !isOpen && waited.minus(servesSince).toSeconds() < holdS;
        } else {
          servesSince = Duration.ofNanos(System.nanoTime() - startNs);
        }
        if (isLate || (survey.isServing() && !isOpen && !mayBeOld)) {
          if (!survey.isServing() || verdict.outcome() != Outcome.SEEDED) {
            throw new IOException(reason(survey, verdict));
          } else if (!mayPass) {
            throw new IOException(
                "'%s' was seeded before this command began, perhaps by an earlier seeder of that name; give the seeder and this command the same new --run, or add --latest"
                    .formatted(run.name));
          } else if (mayBeOld && !servesSince.isZero()) {
            throw new IOException(
                "the cache has only just come back, so its answer may be an earlier seeder's; give --run, or a longer --timeout");
          }
          command.getOut().println(verdict.words());
          return 0;
        }
        Thread.sleep(POLL_MS);
      }
    }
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
