package fleetwarm.node.cli;

import fleetwarm.client.CacheAdmin;
import fleetwarm.client.RetireException;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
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

  @Parameters(
      paramLabel = "BUILD",
      description = Survey.BUILD_HELP + " A name means all of one program's builds that have it.")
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
      List<Build> builds = buildsIn(survey);
      if (lift) {
        builds.forEach(build -> Survey.checkMeansAll(wanted, build, "lift"));
        for (Build build : builds) {
          out.println(lift(admin, survey, build));
        }
      } else {
        revoke(admin, survey, builds, out);
      }
    }
    return 0;
  }

  /** One release is a build for each collector and kind of heap that it runs with. */
  private List<Build> buildsIn(Survey survey) throws IOException {
    List<Build> named = survey.named(wanted);
    NodeStatus.checkOneService(named, wanted);
    long programs =
        named.stream()
            .map(build -> build.notes().textOf(Note.Kind.PROGRAM))
            .filter(main -> !main.isEmpty())
            .distinct()
            .count();
    return named.size() > 1 && programs <= 1 ? named : List.of(survey.find(wanted));
  }

  private void revoke(CacheAdmin admin, Survey survey, List<Build> builds, PrintWriter out)
      throws IOException, InterruptedException {
    long before = instances(count(admin, survey, builds));
    for (Build build : builds) {
      admin.revoke(build);
      out.println("revoked " + Survey.title(build));
    }
    for (CacheAdmin.NodeAnswer node : survey.answers()) {
      if (node.status() == null) {
        out.println(node.address() + " has not answered, so its followers count only if they move");
      }
    }
    out.flush();
    report(awaitDrops(admin, survey, builds, before), before, out);
  }

  private String lift(CacheAdmin admin, Survey survey, Build build)
      throws IOException, InterruptedException {
    String title = Survey.title(build);
    if (!purge || !build.notes().revoked()) {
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
  private Map<String, Long> awaitDrops(
      CacheAdmin admin, Survey survey, List<Build> builds, long before)
      throws InterruptedException {
    for (long startNs = System.nanoTime(); ; Thread.sleep(POLL_MS)) {
      Map<String, Long> byState = count(admin, survey, builds);
      if (dropped(byState) >= Math.max(before, instances(byState))
          || Duration.ofNanos(System.nanoTime() - startNs).compareTo(timeout) >= 0) {
        return byState;
      }
    }
  }

  private static void report(Map<String, Long> byState, long before, PrintWriter out)
      throws IOException {
    long instances = instances(byState);
    out.printf(
        "%d of %d instances in touch with the cache have dropped its shared code%n",
        dropped(byState), instances);
    if (before > instances) {
      out.printf("%d more have ended or lost touch meanwhile%n", before - instances);
    }
    out.flush();
    if (dropped(byState) < instances) {
      throw new IOException(
          byState.entrySet().stream()
              .filter(state -> !state.getKey().equals(Census.REVOKED))
              .map(state -> state.getValue() + " '" + state.getKey() + "'")
              .collect(
                  Collectors.joining(
                      ", ",
                      "the revocation is saved, but these instances have not confirmed it: ",
                      "; restart those that hang or are of an earlier release")));
    }
  }

  private static long dropped(Map<String, Long> byState) {
    return byState.getOrDefault(Census.REVOKED, 0L);
  }

  private static long instances(Map<String, Long> byState) {
    return byState.values().stream().mapToLong(Long::longValue).sum();
  }

  /** The builds' instances, by their state. */
  private static Map<String, Long> count(CacheAdmin admin, Survey survey, List<Build> builds)
      throws InterruptedException {
    List<Hash> fingerprints = builds.stream().map(Build::fingerprint).toList();
    return Fleet.of(admin.census(survey.answering())).stream()
        .filter(fleet -> fingerprints.contains(fleet.fingerprint()))
        .flatMap(fleet -> fleet.byState().entrySet().stream())
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
  }
}
