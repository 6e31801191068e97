package fleetwarm.node.cli;

import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.protocol.NodeStatus.Build;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "retire",
    sortOptions = false,
    customSynopsis = {
      "fleetwarm retire --cache HOST:PORT,... [--dry-run] BUILD",
      "       fleetwarm retire --cache HOST:PORT,... [--dry-run] [--unused-for DURATION] [--keep-last N]"
    },
    description = {
      "Drop all entries of a build, to free the disk.",
      "Every member of the cluster must be up. Instances of the build go on running. New ones, as in a rollback, start cold until it is seeded again. A build that is pinned ('fleetwarm pin') is never retired. A revoked one goes only if you name it, and stays revoked."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fleetwarm retire --cache a:7400,b:7400,c:7400 pay-1.4.0",
      "  fleetwarm retire --cache a:7400,b:7400,c:7400 --unused-for 7d --keep-last 3 --dry-run"
    })
final class RetireCommand extends CacheCommand {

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
          "Every build but the N of each service that were used last. Builds of no service's key count together if they have the same main class, and the same name before its version. With --unused-for, both must apply.")
  @Nullable Integer keepLast;

  @Option(
      names = "--one-service",
      description =
          "For --keep-last: builds that have no service's key, and no name but a version, are of one service if they have one main class. Otherwise they are kept.")
  boolean isOneService;

  @Mixin LostUses lostUses = new LostUses();

  @Option(names = "--dry-run", description = "Only list what would be retired.")
  boolean dryRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine command = commandLine();
    if ((wanted == null) == (unusedFor == null && keepLast == null)) {
      throw new ParameterException(command, "Give either a BUILD, or --unused-for or --keep-last");
    } else if (keepLast != null && keepLast < 0) {
      throw new ParameterException(command, "--keep-last cannot be negative");
    }
    PrintWriter out = command.getOut();
    try (CacheAdmin admin = cache.connect()) {
      Survey survey = Survey.ofAll(admin, wanted);
      long cutoffMs =
          unusedFor == null ? Long.MAX_VALUE : System.currentTimeMillis() - unusedFor.toMillis();
      List<Build> builds =
          wanted == null
              ? choose(survey, cutoffMs, command)
              : survey.find(wanted).stream().map(this::checked).toList();
      Culling culling = new Culling(admin, dryRun, out);
      for (Build build : builds) {
        // A use since the choice is later than those for which other builds are kept.
        long spareAfterMs =
            places() > 0 ? Math.min(cutoffMs, build.lastSeenInUseEpochMs()) : cutoffMs;
        culling.retire(build, spareAfterMs, wanted == null);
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

  private int places() {
    return keepLast == null ? 0 : keepLast;
  }

  /** Neither a pinned build nor one with no code yet takes one of the places that are kept. */
  private List<Build> choose(Survey survey, long cutoffMs, CommandLine command) {
    List<Build> builds = survey.builds();
    for (Build build : builds) {
      if (build.notes().pinned()) {
        command.getOut().println("kept " + Survey.title(build) + ", which is pinned");
      } else if (build.notes().revoked() && build.entries() > 0) {
        command.getOut().println("kept " + Survey.title(build) + ", which is revoked");
      }
    }
    if (places() > 0 && !isOneService) {
      Lineages.warnOfUnknown(builds, ", or add --one-service", command.getErr());
    }
    return lostUses.choose(survey, gapMs -> choose(builds, cutoffMs, gapMs), command.getErr());
  }

  private List<Build> choose(List<Build> builds, long cutoffMs, long gapMs) {
    Lineages lineages = new Lineages(isOneService, gapMs);
    Predicate<Build> isUnused = build -> Math.max(build.lastUsedEpochMs(), gapMs) <= cutoffMs;
    return Stream.concat(
            Culling.choose(
                builds, build -> !lineages.keeps(build, places()) && isUnused.test(build))
                .stream(),
            OldAotCaches.unused(builds, gapMs, System.currentTimeMillis()).stream()
                .filter(isUnused))
        .toList();
  }
}
