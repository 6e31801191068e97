package fleetwarm.node.cli;

import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.cli.Seeding.Outcome;
import fleetwarm.node.cli.Seeding.Report;
import fleetwarm.protocol.Run;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "vouch",
    sortOptions = false,
    description = {
      "Say that the running seeders of a name have had the traffic that they need.",
      "They then compile and save the rest of their code, and 'fleetwarm await' passes. It does not "
          + "count for a seeder that starts later, and needs a key that may publish."
    },
    footerHeading = "%nExample:%n",
    footer = "  fleetwarm vouch --cache a:7400,b:7400,c:7400 --name pay-1.4.2 --run 1187")
final class VouchCommand extends CacheCommand {
  @Mixin RunOptions run = new RunOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine command = commandLine();
    run.check(command);
    try (CacheAdmin admin = cache.connect()) {
      Survey survey = new Survey(admin.status(run.name, /* hurries= */ false));
      if (!survey.isServing()) {
        throw new IOException(Survey.NOT_SERVING + " (" + survey.states() + ")");
      }
      Seeding seeding = run.in(survey);
      List<Report> open =
          seeding.candidatesOfEachBuild().stream().filter(Report::hasAnOpenTwin).toList();
      if (seeding.candidates().stream().noneMatch(open::contains)
          && seeding.verdict().outcome() != Outcome.SEEDED) {
        throw new IOException("there is no seeder to vouch for: " + seeding.verdict().words());
      }
      for (Report report : seeding.candidates()) {
        if (report.build().notes().revoked()) {
          throw new IOException(Survey.title(report.build()) + " is revoked");
        }
      }
      for (Report report : open) {
        // It must outrank a run that has ended. A feed brings each text once, so that has the turn.
        long turn = report.run().turn() + (report.run().isOpen() ? 0 : 1);
        Run word = report.run().inTurn(turn).with(Run.State.VOUCHED, "" + turn);
        admin.save(report.build().fingerprint(), word.note());
      }
      command.getOut().println("vouched for the traffic of '" + run.name + "'");
    }
    return 0;
  }
}
