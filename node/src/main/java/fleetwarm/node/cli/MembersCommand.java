package fleetwarm.node.cli;

import fleetwarm.client.Address;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.client.admin.MembersAdmin;
import fleetwarm.client.admin.RollCall;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Seating;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "members",
    sortOptions = false,
    description = {
      "Show the cluster's members, or add or remove some while it serves.",
      "Start a new node first, on an empty folder, with itself and the present members in --peers. "
          + "Stop a removed node afterwards. A change needs the fleet key and a ready majority. "
          + "If it is interrupted, run it again, or run its opposite."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  fleetwarm members add d:7400 e:7400", "  fleetwarm members remove a:7400"})
final class MembersCommand extends CacheCommand {
  private static final long HEARTBEATS_TO_LEAVE = 6;

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "add | remove",
      description = "What to do. Default: show them.")
  String action = "";

  @Parameters(
      index = "1..*",
      paramLabel = "HOST:PORT",
      description = "Nodes, each under its own name.")
  List<String> nodes = List.of();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Units.Time.class,
      description = "Give up a change after so long. Default: 10m.")
  Duration timeout = Duration.ofMinutes(10);

  @Option(
      names = "--if-member",
      description = "With remove: pass over names that were never members.")
  boolean ifMember;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine command = commandLine();
    if (!action.matches("|add|remove") || action.isEmpty() != nodes.isEmpty()) {
      throw new ParameterException(command, "Give 'add' or 'remove' and some nodes, or neither");
    }
    PrintWriter out = command.getOut();
    try (CacheAdmin admin = cache.connect()) {
      MembersAdmin members = admin.members(out::println);
      RollCall now = action.isEmpty() ? members.list() : change(members);
      List<String> names = now.roster().names().stream().sorted().toList();
      int width = names.stream().mapToInt(String::length).max().orElseThrow();
      names.forEach(
          name -> out.println(("%-" + width + "s  %s").formatted(name, state(name, now, members))));
      if (names.size() % 2 == 0) {
        out.printf(
            "%s members survive no more failures than %s; add or remove one%n",
            names.size(), names.size() - 1);
      }
      if (names.stream().filter(now::votes).count() < now.roster().majority()) {
        throw new IOException("no majority of these is ready, so the list may be out of date");
      }
    }
    return 0;
  }

  private RollCall change(MembersAdmin members) throws IOException, InterruptedException {
    List<String> names =
        Address.parseList(String.join(",", nodes)).stream()
            .map(Address::toString)
            .distinct()
            .toList();
    if (cache.service != null || !cache.key.read().scope().equals(Scope.ALL)) {
      throw new IOException("only the fleet key can change the members");
    }
    if (action.equals("add")) {
      return members.add(names, timeout);
    }
    var left = members.remove(names, ifMember, timeout);
    // An idle client may know only the removed nodes. It asks them for the members once it has
    // missed a heartbeat, so they must not be stopped before that.
    Thread.sleep(HEARTBEATS_TO_LEAVE * Heartbeat.INTERVAL_MS);
    members.checkGone(names, left);
    return left;
  }

  private static String state(String name, RollCall now, MembersAdmin members) {
    Seating told = now.answers().get(name);
    if (told == null) {
      return "down (" + members.problemOf(name).replace(name + ": ", "") + ")";
    }
    return now.votes(name) ? "ready" : "not ready; see 'fleetwarm status'";
  }
}
