package fleetwarm.node.cli;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.client.admin.CacheAdmin.NodeAnswer;
import fleetwarm.node.serve.AutoSeeding;
import fleetwarm.node.store.Release;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "status",
    sortOptions = false,
    description = {
      "Show the nodes of a cache, the builds that they hold, and how many instances are warm.",
      "LAG is how long ago a node last had all that its reachable peers had. SEEDED is 100%% once a seeder has finished in each cohort that runs, and 'partly' before that. The exit status is 1 "
          + "unless a node is ready and in touch with a majority."
    },
    footerHeading = "%nExample:%n",
    footer = "  fleetwarm status --cache a:7400,b:7400,c:7400")
final class StatusCommand extends CacheCommand {
  private static final int MAIN_REASONS = 3;
  private static final Gson GSON = new GsonBuilder().setPrettyPrinting().create();

  @Parameters(
      paramLabel = "BUILD",
      arity = "0..1",
      description = Survey.BUILD_HELP + " Default: all.")
  @Nullable String wanted;

  @Option(names = "--json", description = "Print one JSON object in place of tables.")
  boolean json;

  private final Watch watch = new Watch();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Survey survey;
    List<Fleet> fleets;
    try (CacheAdmin admin = cache.connect()) {
      survey = new Survey(Survey.ask(admin, wanted, /* hurries= */ false));
      fleets = Fleet.of(admin.census(survey.answering()));
      watch.look(admin, survey, new Request.AskPresence("", List.of()));
    }
    List<Build> builds =
        wanted == null || !survey.isServing() ? survey.builds() : survey.matching(wanted);
    Map<Hash, Build> shown =
        builds.stream().collect(Collectors.toMap(Build::fingerprint, build -> build));
    fleets =
        fleets.stream()
            .filter(
                fleet ->
                    wanted == null
                        || shown.containsKey(fleet.fingerprint())
                        || fleet.namesakesOf(wanted, builds) > 0)
            .toList();
    PrintWriter out = new PrintWriter(new BufferedWriter(commandLine().getOut()));
    if (json) {
      GSON.toJson(toJson(survey, builds, fleets), out);
      out.println();
    } else {
      printNodes(survey, out);
      printBuilds(builds, out);
      printFleets(fleets, shown, out);
      printReleases(fleets, shown, out);
      printSeedings(builds, out);
      survey.warnings().forEach(warning -> out.println("Warning: " + warning + "."));
    }
    out.flush();
    if (!survey.isServing()) {
      throw new IOException(Survey.NOT_SERVING);
    } else if (survey.statuses().stream().noneMatch(NodeStatus::takesInstances)) {
      throw new IOException("no node is ready, as their disks have no room for packs");
    }
    return 0;
  }

  private static void printNodes(Survey survey, PrintWriter out) {
    int width =
        survey.answers().stream().mapToInt(a -> a.address().toString().length()).max().orElse(0);
    String row = "%-" + width + "s  %5s  %7s  %9s  %10s  %9s  %s%n";
    out.printf(row, "NODE", "PEERS", "LAG", "ENTRIES", "STORED", "FOLLOWERS", "STATE");
    for (NodeAnswer answer : survey.answers()) {
      NodeStatus status = answer.status();
      if (status == null) {
        out.printf(row, answer.address(), "-", "-", "-", "-", "-", answer.problem());
        continue;
      }
      List<NodeStatus.Peer> heard =
          status.peers().stream().filter(NodeStatus.Peer::reachable).toList();
      long lagMs = heard.stream().mapToLong(NodeStatus.Peer::lagMs).max().orElse(-1);
      out.printf(
          row,
          answer.address(),
          heard.size() + "/" + status.peers().size(),
          lagMs < 0 ? "-" : Units.time(lagMs),
          status.builds().stream().mapToLong(Build::entries).sum(),
          Units.size(status.diskBytes()),
          status.followers(),
          status.state());
    }
  }

  private void printBuilds(List<Build> all, PrintWriter out) {
    List<Build> builds = all.stream().filter(build -> build.bytes() > 0).toList();
    out.println();
    if (builds.isEmpty()) {
      out.println("No build has entries.");
      return;
    }
    String row =
        "%-64s  %5s  %9s  %10s  %10s  %6s  %6s  "
            + column("PROCESSOR", builds, StatusCommand::processorOf)
            + column("SERVICE", builds, Build::service)
            + "%s%n";
    out.printf(
        row,
        "BUILD",
        "EPOCH",
        "ENTRIES",
        "STORED",
        "LAST USED",
        "SEEDED",
        "PINNED",
        "PROCESSOR",
        "SERVICE",
        "NAMES");
    for (Build build : builds) {
      BuildNotes notes = build.notes();
      String used = Units.time(System.currentTimeMillis() - build.lastUsedEpochMs()) + " ago";
      out.printf(
          row,
          build.fingerprint(),
          build.epoch(),
          build.entries(),
          Units.size(build.bytes()),
          used,
          seededOf(build),
          notes.pinned() ? "yes" : "-",
          processorOf(build).isEmpty() ? "-" : processorOf(build),
          build.service().isEmpty() ? "-" : build.service(),
          describe(notes));
    }
  }

  /** The format of a column that is left out if it would be empty. */
  private static String column(String title, List<Build> builds, Function<Build, String> text) {
    int longest = builds.stream().map(text).mapToInt(String::length).max().orElse(0);
    return longest == 0 ? "%.0s" : "%-" + Math.max(longest, title.length()) + "s  ";
  }

  private String seededOf(Build build) {
    Progress progress = new Progress(build, watch);
    long percent = progress.percent();
    if (progress.isPartly()) {
      return "partly";
    }
    return percent == 0 && build.notes().names().isEmpty() ? "-" : percent + "%";
  }

  private static String processorOf(Build build) {
    return build.notes().textOf(Note.Kind.PROCESSOR);
  }

  private static String describe(BuildNotes notes) {
    if (!notes.attachedTo().isEmpty()) {
      return "(attached to %.16s)".formatted(notes.attachedTo().get(0));
    }
    return notes.names().isEmpty() ? "-" : String.join(", ", notes.names());
  }

  private static void printFleets(List<Fleet> fleets, Map<Hash, Build> builds, PrintWriter out) {
    if (!fleets.isEmpty()) {
      out.println();
    }
    for (Fleet fleet : fleets) {
      Build build = builds.get(fleet.fingerprint());
      String name = build == null ? "" : build.notes().name();
      out.printf(
          "%.16s%s: %d of %d instances are warm%n",
          fleet.fingerprint(),
          name.isEmpty() ? "" : " (" + name + ")",
          fleet.warm(),
          fleet.instances());
      long left = fleet.instances() - fleet.warm();
      for (Fleet.Reason main : fleet.reasons().stream().limit(MAIN_REASONS).toList()) {
        out.printf("%7d  %s%n", main.instances(), main.reason());
        left -= main.instances();
      }
      if (left > 0) {
        out.printf("%7d  other reasons, which --json lists%n", left);
      }
    }
  }

  private static void printReleases(List<Fleet> fleets, Map<Hash, Build> builds, PrintWriter out) {
    Map<Hash, Fleet> running =
        fleets.stream().collect(Collectors.toMap(Fleet::fingerprint, fleet -> fleet));
    for (List<Build> release : Releases.ofSeveral(builds.values(), running.keySet())) {
      List<Fleet> parts = release.stream().map(build -> running.get(build.fingerprint())).toList();
      out.printf(
          "%s, in all its %d builds: %d of %d instances are warm%n",
          Releases.titleOf(release),
          parts.size(),
          parts.stream().mapToLong(Fleet::warm).sum(),
          parts.stream().mapToLong(Fleet::instances).sum());
    }
  }

  private void printSeedings(List<Build> builds, PrintWriter out) {
    for (Build build : builds) {
      Progress progress = new Progress(build, watch);
      if (progress.isSeen() && (progress.hasChosenSeeders() || progress.isPartly())) {
        out.println(progress.describe());
      }
      RepairWords.of(build.notes().repair())
          .ifPresent(words -> out.println(Survey.title(build) + ": " + words));
    }
  }

  private static JsonObject toJson(Fleet fleet) {
    JsonObject json = new JsonObject();
    json.addProperty("fingerprint", fleet.fingerprint().toString());
    json.addProperty("instances", fleet.instances());
    json.addProperty("warm", fleet.warm());
    json.add("cold", GSON.toJsonTree(fleet.reasons()));
    return json;
  }

  private JsonObject toJson(Survey survey, List<Build> builds, List<Fleet> fleets) {
    JsonObject json = new JsonObject();
    json.addProperty("serving", survey.isServing());
    JsonArray nodes = new JsonArray();
    survey.answers().forEach(answer -> nodes.add(toJson(answer)));
    json.add("nodes", nodes);
    json.add("builds", toJson(builds));
    JsonArray running = new JsonArray();
    fleets.forEach(fleet -> running.add(toJson(fleet)));
    json.add("running", running);
    json.add("warnings", GSON.toJsonTree(survey.warnings()));
    return json;
  }

  private JsonObject toJson(NodeAnswer answer) {
    NodeStatus status = answer.status();
    JsonObject json = new JsonObject();
    json.addProperty("address", answer.address().toString());
    json.addProperty("reachable", status != null);
    json.addProperty("ready", status != null && status.takesInstances());
    json.addProperty("state", status == null ? answer.problem() : status.state());
    if (status != null) {
      json.addProperty("cluster", Long.toHexString(status.member().cluster()));
      json.addProperty("member", status.member().index());
      json.addProperty("stored_bytes", status.diskBytes());
      json.addProperty("followers", status.followers());
      JsonArray peers = new JsonArray();
      status.peers().forEach(peer -> peers.add(toJson(peer)));
      json.add("peers", peers);
      json.add("builds", toJson(status.builds()));
    }
    return json;
  }

  private static JsonObject toJson(NodeStatus.Peer peer) {
    JsonObject json = new JsonObject();
    json.addProperty("address", peer.name());
    json.addProperty("reachable", peer.reachable());
    json.addProperty("lag_ms", peer.lagMs());
    return json;
  }

  private JsonArray toJson(List<Build> builds) {
    JsonArray array = new JsonArray();
    for (Build build : builds) {
      JsonObject json = new JsonObject();
      json.addProperty("fingerprint", build.fingerprint().toString());
      json.addProperty("service", build.service());
      json.addProperty("processor", processorOf(build));
      json.addProperty("epoch", build.epoch());
      json.addProperty("entries", build.entries());
      json.addProperty("bytes", build.bytes());
      json.add("names", GSON.toJsonTree(build.notes().names()));
      json.add(
          "attached_to",
          GSON.toJsonTree(build.notes().attachedTo().stream().map(Hash::toString).toList()));
      Progress progress = new Progress(build, watch);
      AutoSeeding stage = progress.hasChosenSeeders() ? progress.stage() : AutoSeeding.NONE;
      json.addProperty("seeded_percent", progress.percent());
      json.addProperty("auto_seeding", stage.label());
      json.addProperty("release", Release.of(build).id());
      json.addProperty("pinned", build.notes().pinned());
      json.addProperty("revoked", build.notes().revoked());
      json.addProperty("repair", build.notes().repair().stage().label());
      if (build.bytes() > 0) {
        json.addProperty("last_used", Instant.ofEpochMilli(build.lastUsedEpochMs()).toString());
      }
      array.add(json);
    }
    return array;
  }
}
