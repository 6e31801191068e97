package fleetwarm.node.cli;

import fleetwarm.client.CacheAdmin;
import fleetwarm.client.RetireException;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.NodeStatus.Build;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "revoke",
    sortOptions = false,
    description = {
      "Take a build's shared code out of every running instance, and let none take it again.",
      "Instances go on serving, and compile for themselves. Those that are cut off from the cache drop the code when they are back. "
          + "The exit status is 0 once the revocation is saved and all instances in touch have dropped the code. Run it again to count them again."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fleetwarm revoke --cache a:7400,b:7400,c:7400 pay-1.4.2",
      "  fleetwarm revoke --cache a:7400,b:7400,c:7400 --lift pay-1.4.2"
    })
final class RevokeCommand implements Callable<Integer> {
  private static final int POLL_MS = 100;

  @Mixin CacheOptions cache = new CacheOptions();

  @Parameters(paramLabel = "BUILD", description = Survey.BUILD_HELP)
  String wanted = "";

  @Option(names = "--lift", description = "Let instances take the build's code again.")
  boolean lift;

  @Option(
      names = "--purge",
      description =
          "With --lift: retire the code in the same step, so that instances take only new code. It needs every member.")
  boolean purge;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Units.Time.class,
      description = "How long to wait for the instances. Default: 10s.")
  Duration timeout = Duration.ofSeconds(10);

  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine command = Objects.requireNonNull(spec).commandLine();
    if (purge && !lift) {
      throw new ParameterException(command, "--purge goes with --lift");
    }
    PrintWriter out = command.getOut();
    try (CacheAdmin admin = cache.connect()) {
      Survey survey = purge ? Survey.ofAll(admin) : Survey.ofMajority(admin.statusInAHurry());
      Build build = survey.find(wanted);
      if (lift) {
        Survey.checkMeansAll(wanted, build, "lift");
        out.println(lift(admin, survey, build));
      } else {
        long before = count(admin, survey, build).instances();
        admin.revoke(build);
        out.println("revoked " + Survey.title(build));
        survey.answers().stream()
            .filter(node -> node.status() == null)
            .forEach(
                node ->
                    out.println(
                        "instances that follow at "
                            + node.address()
                            + " are not counted, as it has not answered"));
        out.flush();
        report(awaitDrops(admin, survey, build, before), before, out);
      }
    }
    return 0;
  }

  private String lift(CacheAdmin admin, Survey survey, Build build)
      throws IOException, InterruptedException {
    String title = Survey.title(build);
    if (!purge) {
      admin.lift(build, survey.cluster());
      return build.notes().revoked()
          ? "lifted the revocation of " + title
          : title + " is not revoked";
    }
    try {
      admin.purge(build.fingerprint());
      return "retired the code of " + title + ", and lifted its revocation";
    } catch (RetireException e) {
      String colon = e.fate() == RetireException.Fate.SPARED ? " " : ": ";
      throw new IOException(title + colon + e.getMessage(), e);
    }
  }

  /** An instance that is moving to another node is in no census for a moment. */
  private Fleet awaitDrops(CacheAdmin admin, Survey survey, Build build, long before)
      throws InterruptedException {
    for (long startNs = System.nanoTime(); ; Thread.sleep(POLL_MS)) {
      Fleet fleet = count(admin, survey, build);
      if (dropped(fleet) >= Math.max(before, fleet.instances())
          || Duration.ofNanos(System.nanoTime() - startNs).compareTo(timeout) >= 0) {
        return fleet;
      }
    }
  }

  private static void report(Fleet fleet, long before, PrintWriter out) throws IOException {
    out.printf(
        "%d of %d instances in touch with the cache have dropped its shared code%n",
        dropped(fleet), fleet.instances());
    if (before > fleet.instances()) {
      out.printf("%d more have ended or lost touch meanwhile%n", before - fleet.instances());
    }
    out.flush();
    if (dropped(fleet) < fleet.instances()) {
      throw new IOException(
          fleet.byState().entrySet().stream()
              .filter(state -> !state.getKey().equals(Census.REVOKED))
              .map(state -> state.getValue() + " '" + state.getKey() + "'")
              .collect(
                  Collectors.joining(
                      ", ",
                      "the revocation is saved, but these instances have not confirmed it: ",
                      "; restart those that hang or are of an earlier release")));
    }
  }

  private static long dropped(Fleet fleet) {
    return fleet.byState().getOrDefault(Census.REVOKED, 0L);
  }

  private static Fleet count(CacheAdmin admin, Survey survey, Build build)
      throws InterruptedException {
    return Fleet.of(admin.census(survey.answering())).stream()
        .filter(fleet -> fleet.fingerprint().equals(build.fingerprint()))
        .findAny()
        .orElse(new Fleet(build.fingerprint(), Map.of()));
  }
}
