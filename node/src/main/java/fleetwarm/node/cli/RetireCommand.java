package fleetwarm.node.cli;

import fleetwarm.client.CacheAdmin;
import fleetwarm.client.RetireException;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Run;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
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
    name = "retire",
    sortOptions = false,
    customSynopsis = {
      "fleetwarm retire --cache HOST:PORT,... [--dry-run] BUILD",
      "       fleetwarm retire --cache HOST:PORT,... [--dry-run] [--unused-for DURATION] [--keep-last N]"
    },
    description = {
      "Drop all entries of a build, to free the disk or to purge bad ones.",
      "Every member of the cluster must be up. Instances of the build go on running. New ones, as in a rollback, start cold until it is seeded again. A build that is pinned ('fleetwarm pin') is never retired."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fleetwarm retire --cache a:7400,b:7400,c:7400 pay-1.4.0",
      "  fleetwarm retire --cache a:7400,b:7400,c:7400 --unused-for 7d --keep-last 3 --dry-run"
    })
final class RetireCommand implements Callable<Integer> {
  @Mixin CacheOptions cache = new CacheOptions();

  @Parameters(arity = "0..1", paramLabel = "BUILD", description = Survey.BUILD_HELP)
  @Nullable String wanted;

  @Option(
      names = "--unused-for",
      paramLabel = "DURATION",
      converter = Units.Time.class,
      description = "Every build that no instance has used for so long: 90s, 15m, 12h, 7d.")
  @Nullable Duration unusedFor;

  @Option(
      names = "--keep-last",
      paramLabel = "N",
      description =
          "Every build but the N of each service that were used last. Builds of no service's key count together if they have the same main class, and the same name but for its version. With --unused-for, both must apply.")
  @Nullable Integer keepLast;

  @Option(names = "--dry-run", description = "Only list what would be retired.")
  boolean dryRun;

  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine command = Objects.requireNonNull(spec).commandLine();
    if ((wanted == null) == (unusedFor == null && keepLast == null)) {
      throw new ParameterException(command, "Give either a BUILD, or --unused-for or --keep-last");
    } else if (keepLast != null && keepLast < 0) {
      throw new ParameterException(command, "--keep-last cannot be negative");
    }
    PrintWriter out = command.getOut();
    try (CacheAdmin admin = cache.connect()) {
      Survey survey = Survey.ofAll(admin);
      long cutoffMs =
          unusedFor == null ? Long.MAX_VALUE : System.currentTimeMillis() - unusedFor.toMillis();
      List<Build> builds =
          wanted == null ? choose(survey, cutoffMs, out) : List.of(checked(survey.find(wanted)));
      for (Build build : builds) {
        out.println(
            dryRun
                ? "would retire "
                    + Survey.title(build)
                    + ", which holds "
                    + Units.size(build.bytes())
                : retire(admin, build, cutoffMs));
      }
      if (builds.isEmpty()) {
        out.println("no build is to be retired");
      }
    }
    return 0;
  }

  private Build checked(Build build) {
    if (build.notes().pinned()) {
      throw new IllegalArgumentException(
          Survey.title(build) + " is pinned; see 'fleetwarm unpin --help'");
    }
    Survey.checkMeansAll(Objects.requireNonNull(wanted), build, "retire");
    return build;
  }

  /** Returns what became of the build. */
  private String retire(CacheAdmin admin, Build chosen, long cutoffMs)
      throws IOException, InterruptedException {
    String title = Survey.title(chosen);
    try {
      long epoch = admin.retire(chosen.fingerprint(), now -> objection(chosen, now, cutoffMs));
      return "retired " + title + "; its epoch is now " + epoch;
    } catch (RetireException e) {
      if (e.fate() != RetireException.Fate.SPARED) {
        throw new IOException(title + ": " + e.getMessage(), e);
      } else if (wanted != null) {
        throw new IOException(title + " " + e.getMessage(), e);
      }
      return "kept " + title + ", which " + e.getMessage();
    }
  }

  /** What has happened since the build was chosen, and undoes that choice. */
  private String objection(Build chosen, Build now, long cutoffMs) {
    if (now.epoch() != chosen.epoch()) {
      return "has been retired meanwhile";
    } else if (!chosen.notes().names().containsAll(now.notes().names())) {
      return "has got another name meanwhile";
    }
    long usedMs = now.lastSeenInUseEpochMs();
    // A use since the choice is later than those for which other builds are kept.
    boolean takesAPlace =
        keepLast != null && keepLast > 0 && usedMs > chosen.lastSeenInUseEpochMs();
    return usedMs > cutoffMs || takesAPlace ? "has been used meanwhile" : "";
  }

  /** Neither a pinned build nor one with no code yet takes one of the places that are kept. */
  private List<Build> choose(Survey survey, long cutoffMs, PrintWriter out) {
    Lineages lineages = new Lineages(keepLast == null ? 0 : keepLast);
    List<Build> chosen = new ArrayList<>();
    List<Build> builds = survey.builds();
    for (Build build : builds) {
      if (build.notes().pinned()) {
        out.println("kept " + Survey.title(build) + ", which is pinned");
      } else if (!lineages.keeps(build)
          && build.bytes() > 0
          && build.lastUsedEpochMs() <= cutoffMs) {
        chosen.add(build);
      }
    }
    List<Build> left = builds.stream().filter(Predicate.not(Set.copyOf(chosen)::contains)).toList();
    chosen.removeIf(build -> build.entries() == 0 && overrules(build, left));
    return chosen;
  }

  /** Without a failed seeder's note, {@code await} would pass for the name's earlier build. */
  private static boolean overrules(Build build, List<Build> others) {
    return build.notes().notes().stream()
        .map(Run::of)
        .filter(Objects::nonNull)
        .anyMatch(run -> run.turn() > lastTurn(run.name(), others).orElse(Long.MAX_VALUE));
  }

  private static OptionalLong lastTurn(String name, List<Build> builds) {
    return builds.stream()
        .flatMap(build -> build.notes().runs(name).stream())
        .mapToLong(Run::turn)
        .max();
  }
}
