package fleetwarm.node.cli;

import fleetwarm.client.CacheAdmin;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "await",
    sortOptions = false,
    description = {
      "Wait until a build is seeded: a seeder with this --name has compiled and saved nearly all "
          + "that its traffic needs.",
      "The exit status is 0 once it is, and otherwise 1, with the reason. Give each build a name "
          + "of its own: of several with one name, the last to get it counts.",
      "An answer must stand for 10 s, or until the timeout, as a seeder that has just started may change it."
    },
    footerHeading = "%nExample:%n",
    footer = "  fleetwarm await --cache a:7400,b:7400,c:7400 --name pay-1.4.2 --timeout 10m")
final class AwaitCommand implements Callable<Integer> {
  private static final int POLL_MS = 250;

  /** A seeder that gave up longer before our start may have a successor on its way. */
  private static final int FRESH_S = 60;

  /** A seeder that has just been started needs time to be heard, and may change the answer. */
  private static final long SETTLE_NS = Duration.ofSeconds(10).toNanos();

  private record Finding(Optional<Hash> seeded, boolean refused) {}

  @Mixin CacheOptions cache = new CacheOptions();

  @Option(names = "--name", paramLabel = "LABEL", required = true, description = "The build.")
  String name = "";

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Units.Time.class,
      description = "How long to wait: 0s, 90s, 15m. Default: 10m.")
  Duration timeout = Duration.ofMinutes(10);

  @Option(
      names = "--percent",
      paramLabel = "N",
      description = "The seeded share that is enough. Default: ${DEFAULT-VALUE}.")
  int percent = Note.SEEDED_PERCENT;

  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine command = Objects.requireNonNull(spec).commandLine();
    if (percent < 1 || percent > 100) {
      throw new ParameterException(command, "--percent is from 1 to 100");
    } else if (name.isEmpty()) {
      throw new ParameterException(command, "--name is empty");
    }
    Note.checkName(name);
    long startNs = System.nanoTime();
    long startS = System.currentTimeMillis() / 1_000;
    try (CacheAdmin admin = cache.connect()) {
      Finding standing = null;
      long sinceNs = startNs;
      while (true) {
        Survey survey = new Survey(admin.status());
        long nowNs = System.nanoTime();
        Optional<Build> build =
            survey.named(name).stream()
                .max(Comparator.comparingLong(each -> each.notes().namedAtS(name)));
        Optional<Note> refusal = refusal(survey, build);
        Optional<Build> seeded =
            build.filter(each -> survey.isServing() && refusal.isEmpty() && isSeeded(each));
        boolean isOvertaken = seeded.isPresent() && isOvertaken(seeded.get(), admin, survey);
        seeded = isOvertaken ? Optional.empty() : seeded;
        Finding answer = new Finding(seeded.map(Build::fingerprint), refusal.isPresent());
        if (!answer.equals(standing)) {
          standing = answer;
          sinceNs = nowNs;
        }
        boolean isLate = timeout.compareTo(Duration.ofNanos(nowNs - startNs)) <= 0;
        boolean stands = isLate || nowNs - sinceNs >= SETTLE_NS;
        if (stands && seeded.isPresent()) {
          command.getOut().println(progress(seeded.get(), "is seeded"));
          return 0;
        } else if (stands
            && refusal.filter(note -> note.number() >= startS - FRESH_S).isPresent()) {
          throw new IOException(words(refusal.get()));
        } else if (isLate && isOvertaken) {
          throw new IOException(
              progress(build.get(), "was seeded before")
                  + (hearsSeeders(survey)
                      ? "; a seeder that runs now is not yet mature"
                      : "; too few nodes are confirmed to hear of a seeder that runs now"));
        } else if (isLate) {
          throw new IOException(
              reason(survey, build) + refusal.map(note -> "; " + words(note)).orElse(""));
        }
        Thread.sleep(POLL_MS);
      }
    }
  }

  private boolean isSeeded(Build build) {
    return build.entries() > 0 && build.notes().seededPercent(name) >= percent;
  }

  /**
   * Whether a build of this name has running seeders of which none is mature, and they may be the
   * ones that count. A program that ends well reports 100%, but may have been only a step before
   * the service. And which build got the name last rests on the seeders' clocks.
   */
  private boolean isOvertaken(Build seeded, CacheAdmin admin, Survey survey)
      throws InterruptedException {
    List<Hash> rivals =
        survey.named(name).stream()
            .map(Build::fingerprint)
            .filter(
                each ->
                    !each.equals(seeded.fingerprint()) || seeded.notes().seededPercent(name) >= 100)
            .toList();
    if (!rivals.isEmpty() && !hearsSeeders(survey)) {
      return true;
    }
    return !rivals.isEmpty()
        && Fleet.of(admin.census(survey.answering())).stream()
            .filter(fleet -> rivals.contains(fleet.fingerprint()))
            .map(Fleet::byState)
            .anyMatch(
                states ->
                    states.containsKey(Census.IMMATURE) && !states.containsKey(Census.SEEDING));
  }

  /** A node that says "unconfirmed", of itself or its peers, refuses polls and so counts nobody. */
  private static boolean hearsSeeders(Survey survey) {
    return survey.statuses().stream()
        .anyMatch(node -> node.ready() && !node.state().contains("unconfirmed"));
  }

  /**
   * The word of a seeder that cannot seed, unless another has named a build since. In the same
   * second that may be the same seeder, which then has saved no code.
   */
  private Optional<Note> refusal(Survey survey, Optional<Build> named) {
    long namedAtS = named.map(build -> build.notes().namedAtS(name)).orElse(0L);
    boolean hasCode = named.filter(build -> build.entries() > 0).isPresent();
    return survey.builds().stream()
        .flatMap(build -> build.notes().cannotSeed(name).stream())
        .filter(note -> note.number() >= namedAtS + (hasCode ? 1 : 0))
        .max(Comparator.comparingLong(Note::number));
  }

  private String words(Note refusal) {
    long agoMs = Math.max(0, System.currentTimeMillis() - 1_000 * refusal.number());
    return "%s ago, the seeder of '%s' found that it cannot seed: %s"
        .formatted(Units.time(agoMs), name, refusal.reason());
  }

  private String reason(Survey survey, Optional<Build> named) {
    if (!survey.isServing()) {
      return Survey.NOT_SERVING + " (" + survey.states() + ")";
    } else if (named.isEmpty()) {
      String hint = survey.warnings().stream().map(warning -> "; " + warning).findAny().orElse("");
      return "no build is named '%s'; start an instance with that --name, this cache and a key that may publish%s"
          .formatted(name, hint);
    }
    if (isSeeded(named.get())) {
      return progress(named.get(), "was seeded before");
    }
    StringBuilder reason = new StringBuilder(progress(named.get(), "is not seeded"));
    reason.append(", and ").append(percent).append("% is needed");
    survey.warnings().forEach(warning -> reason.append("; ").append(warning));
    return reason.toString();
  }

  private String progress(Build build, String verdict) {
    return "'%s' (%.16s) %s: %s entries are saved, and its seeded share is %s%%"
        .formatted(
            name, build.fingerprint(), verdict, build.entries(), build.notes().seededPercent(name));
  }
}
