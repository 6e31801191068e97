package fleetwarm.node.cli;

import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.protocol.NodeStatus.Build;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "reseed",
    description = {
      "Have a build seeded again by its next starts with --auto-seed.",
      "Its running instances keep their code, and later starts take the new code."
    },
    footerHeading = "%nExample:%n",
    footer = "  fleetwarm reseed --cache a:7400,b:7400,c:7400 pay-1.4.1")
final class ReseedCommand extends CacheCommand {

  @Parameters(paramLabel = "BUILD", description = Survey.BUILD_HELP)
  String wanted = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (CacheAdmin admin = cache.connect()) {
      List<Build> builds = Survey.ofMajority(admin, wanted).findRelease(wanted);
      builds.forEach(ReseedCommand::check);
      for (Build build : builds) {
        admin.reseed(build);
        commandLine()
            .getOut()
            .println("the next starts of " + Survey.title(build) + " will seed it again");
      }
    }
    return 0;
  }

  private static void check(Build build) {
    if (build.notes().revoked()) {
      throw new IllegalArgumentException(Survey.title(build) + " is revoked, and takes no code");
    } else if (build.bytes() == 0) {
      throw new IllegalArgumentException(Survey.title(build) + " is retired, and holds nothing");
    }
  }
}
