package fleetwarm.node.cli;

import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.store.Release;
import fleetwarm.protocol.NodeStatus.Build;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Saves a pin, or its removal, in each build of a release. The nodes heed it for later ones. */
abstract class PinCommand extends CacheCommand {
  @Command(
      name = "pin",
      description =
          "Keep a release from being retired, with its later builds on other kinds of JVM.",
      footerHeading = "%nExample:%n",
      footer = "  fleetwarm pin --cache a:7400,b:7400,c:7400 pay-1.4.1")
  static final class Pin extends PinCommand {
    Pin() {
      super(true);
    }
  }

  @Command(
      name = "unpin",
      description = "Let a pinned release be retired again.",
      footerHeading = "%nExample:%n",
      footer = "  fleetwarm unpin --cache a:7400,b:7400,c:7400 pay-1.4.1")
  static final class Unpin extends PinCommand {
    Unpin() {
      super(false);
    }
  }

  @Parameters(paramLabel = "BUILD", description = Survey.BUILD_HELP)
  String wanted = "";

  private final boolean pinned;

  PinCommand(boolean pinned) {
    this.pinned = pinned;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (CacheAdmin admin = cache.connect()) {
      Survey survey = Survey.ofMajority(admin, wanted);
      List<Build> builds = Releases.withTwins(survey.findRelease(wanted), survey.builds());
      for (Build build : builds) {
        change(build, survey, admin);
      }
      if (!pinned) {
        unpinHolders(builds, survey, admin);
      }
    }
    return 0;
  }

  /** The pin of a build that may be of another release is not this command's to remove. */
  private void unpinHolders(List<Build> unpinned, Survey survey, CacheAdmin admin)
      throws IOException, InterruptedException {
    for (Build holder : Releases.holdersOf(unpinned, survey.pinned())) {
      if (!Release.of(holder).hasOnlyAName() || Releases.mayBeAnybodys(holder)) {
        throw new IOException(
            "the pin of %s still holds it; that build may be of another release too, so unpin it by its fingerprint"
                .formatted(Survey.title(holder)));
      }
      change(holder, survey, admin);
    }
  }

  private void change(Build build, Survey survey, CacheAdmin admin)
      throws IOException, InterruptedException {
    if (build.bytes() == 0) {
      throw new IllegalArgumentException(Survey.title(build) + " is retired, and holds nothing");
    }
    if (pinned) {
      admin.pin(build);
    } else {
      Survey.checkMeansAll(wanted, build, "unpin");
      admin.unpin(build, survey.cluster());
    }
    String done = pinned ? "pinned " : "unpinned ";
    commandLine().getOut().println(done + Survey.title(build));
  }
}
