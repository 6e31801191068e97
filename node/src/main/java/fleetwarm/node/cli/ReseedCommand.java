package fleetwarm.node.cli;

import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.serve.Cohorts;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Outlook;
import fleetwarm.protocol.Traits;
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
      Survey survey = Survey.ofMajority(admin, wanted);
      List<Build> builds = survey.findRelease(wanted);
      for (Build build : builds) {
        check(build, admin, survey);
      }
      for (Build build : builds) {
        admin.reseed(build);
        String words = "the next starts of " + Survey.title(build) + " will seed it again";
        boolean isOpen = new Cohorts(build.notes()).hasAnOpenRound();
        commandLine().getOut().println(words + (isOpen ? ", once no seeder is at work" : ""));
      }
    }
    return 0;
  }

  private static void check(Build build, CacheAdmin admin, Survey survey)
      throws IOException, InterruptedException {
    if (build.notes().revoked()) {
      throw new IllegalArgumentException(Survey.title(build) + " is revoked, and takes no code");
    } else if (build.bytes() == 0) {
      throw new IllegalArgumentException(Survey.title(build) + " is retired, and holds nothing");
    }
    List<Outlook> outlooks =
        admin.outlooks(survey.answering(), build.fingerprint(), "", Traits.NONE);
    String why = Outlook.whyNoRoom(survey.statuses(), outlooks);
    if (!why.isEmpty()) {
      throw new IOException(Survey.title(build) + " takes no code, as " + why);
    }
  }
}
