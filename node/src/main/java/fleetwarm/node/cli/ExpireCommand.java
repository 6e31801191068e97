package fleetwarm.node.cli;

import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.NodeStatus.Build;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "expire",
    sortOptions = false,
    description = {
      "Retire the old builds of each service that a policy names. Run it from a timer.",
      "It never takes a build that is pinned, revoked or running, or a service's newest. The exit status is 1 if it could not do all its work, or if a node is still full; alert on that."
    },
    footerHeading = "%nA policy:%n",
    footer = {
      "  pay     unused-for 30d keep-last 5",
      "  ledger  never",
      "  *       unused-for 7d     # Every other service"
    })
final class ExpireCommand extends CacheCommand {

  @Option(
      names = "--policy",
      paramLabel = "FILE",
      required = true,
      description =
          "A line for each service: that of a key, or a build's name without its version.")
  Path file = Path.of("");

  @Mixin LostUses lostUses = new LostUses();

  @Option(names = "--dry-run", description = "Only list what would be retired.")
  boolean dryRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine command = commandLine();
    Policy policy = Policy.read(file);
    try (CacheAdmin admin = cache.connect()) {
      Survey survey = Survey.ofAll(admin, null);
      List<Build> builds = survey.builds();
      // The service that a misspelt line is meant for would fall under the line for all others.
      // A service's own key sees no build of the other lines.
      List<String> unknown =
          policy.hasLineFor(cache.usedKey().scope().service())
              ? List.of()
              : policy.unknownAmong(builds);
      Policy applied = unknown.isEmpty() ? policy : policy.withoutLineForOthers();
      Expiry expiry = new Expiry(applied, running(admin, survey), System.currentTimeMillis());
      List<Build> chosen =
          lostUses.choose(survey, gapMs -> expiry.choose(builds, gapMs), command.getErr());
      unknown.forEach(
          service ->
              command
                  .getErr()
                  .println("Warning: the policy names '" + service + "', which has no build."));
      Lineages.warnOfUnknown(builds, "", command.getErr());
      Expiry.warnOfUndated(builds, command.getErr());
      retire(admin, chosen, command.getOut());
      if (policy.failsWithout(unknown)) {
        throw new IOException(
            (policy.hasLineForOthers() ? "the line for *" : "a line")
                + (" was not applied; mend or remove the lines of " + unknown));
      } else if (!dryRun) {
        checkRoom(new Survey(admin.status()));
      }
    }
    return 0;
  }

  /** No clock decides this. An instance that starts afterwards is a use, which spares its build. */
  private static Set<Hash> running(CacheAdmin admin, Survey survey)
      throws IOException, InterruptedException {
    List<Census> censuses = admin.census(survey.answering());
    if (censuses.size() < survey.answering().size()) {
      throw new IOException("a node has not said which builds are running; see 'fleetwarm status'");
    }
    return Fleet.of(censuses).stream().map(Fleet::fingerprint).collect(Collectors.toSet());
  }

  private void retire(CacheAdmin admin, List<Build> chosen, PrintWriter out)
      throws IOException, InterruptedException {
    new Culling(admin, dryRun, out).retireUnused(chosen);
    if (chosen.isEmpty()) {
      out.println("no build has expired");
    }
  }

  private static void checkRoom(Survey after) throws IOException {
    for (NodeStatus status : after.statuses()) {
      if (status.state().contains(NodeStatus.FULL)) {
        throw new IOException("nothing more may expire, and a node is " + status.state());
      }
    }
  }
}
