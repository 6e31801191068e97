package fleetwarm.node.cli;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.client.admin.CacheAdmin.NodeAnswer;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    sortOptions = false,
    description = {
      "Show the nodes of a cache, the builds that they hold, and how many instances are warm.",
      "LAG is how long ago a node last had all that its reachable peers had. SEEDED is 100%% once a seeder that was vouched for has saved its code. The exit status is 1 "
          + "unless a node is ready and in touch with a majority."
    },
    footerHeading = "%nExample:%n",
    footer = "  fleetwarm status --cache a:7400,b:7400,c:7400")
final class StatusCommand implements Callable<Integer> {
  private static final int MAIN_REASONS = 3;

  @Mixin CacheOptions cache = new CacheOptions();

  @Option(names = "--json", description = "Print one JSON object in place of tables.")
  boolean json;

  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Survey survey;
    List<Fleet> fleets;
    try (CacheAdmin admin = cache.connect()) {
      survey = new Survey(admin.status());
      fleets = Fleet.of(admin.census(survey.answering()));
    }
    PrintWriter out = Objects.requireNonNull(spec).commandLine().getOut();
    if (json) {
      out.println(new GsonBuilder().setPrettyPrinting().create().toJson(toJson(survey, fleets)));
    } else {
      printNodes(survey, out);
      printBuilds(survey.builds(), out);
      printFleets(fleets, survey, out);
      printRepairs(survey.builds(), out);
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

  private static void printBuilds(List<Build> all, PrintWriter out) {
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
          notes.names().isEmpty() ? "-" : notes.seededPercent() + "%",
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

  private static String processorOf(Build build) {
    return build.notes().textOf(Note.Kind.PROCESSOR);
  }

  private static String describe(BuildNotes notes) {
    if (!notes.attachedTo().isEmpty()) {
      return "(attached to %.16s)".formatted(notes.attachedTo().get(0));
    }
    return notes.names().isEmpty() ? "-" : String.join(", ", notes.names());
  }

  private static void printFleets(List<Fleet> fleets, Survey survey, PrintWriter out) {
    if (!fleets.isEmpty()) {
      out.println();
    }
    Map<Hash, List<String>> namesOfBuilds = new HashMap<>();
    survey.builds().forEach(build -> namesOfBuilds.put(build.fingerprint(), build.notes().names()));
    for (Fleet fleet : fleets) {
      List<String> names = namesOfBuilds.getOrDefault(fleet.fingerprint(), List.of());
      out.printf(
          "%.16s%s: %d of %d instances are warm%n",
          fleet.fingerprint(),
          names.isEmpty() ? "" : " (" + names.get(0) + ")",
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

  private static void printRepairs(List<Build> builds, PrintWriter out) {
    for (Build build : builds) {
      RepairWords.of(build.notes().repair())
          .ifPresent(words -> out.println(Survey.title(build) + ": " + words));
    }
  }

  private static JsonObject toJson(Fleet fleet) {
    JsonObject json = new JsonObject();
    json.addProperty("fingerprint", fleet.fingerprint().toString());
    json.addProperty("instances", fleet.instances());
    json.addProperty("warm", fleet.warm());
    json.add("cold", new Gson().toJsonTree(fleet.reasons()));
    return json;
  }

  private static JsonObject toJson(Survey survey, List<Fleet> fleets) {
    JsonObject json = new JsonObject();
    json.addProperty("serving", survey.isServing());
    JsonArray nodes = new JsonArray();
    survey.answers().forEach(answer -> nodes.add(toJson(answer)));
    json.add("nodes", nodes);
    json.add("builds", toJson(survey.builds()));
    JsonArray running = new JsonArray();
    fleets.forEach(fleet -> running.add(toJson(fleet)));
    json.add("running", running);
    json.add("warnings", new Gson().toJsonTree(survey.warnings()));
    return json;
  }

  private static JsonObject toJson(NodeAnswer answer) {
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

  private static JsonArray toJson(List<Build> builds) {
    JsonArray array = new JsonArray();
    for (Build build : builds) {
      JsonObject json = new JsonObject();
      json.addProperty("fingerprint", build.fingerprint().toString());
      json.addProperty("service", build.service());
      json.addProperty("processor", processorOf(build));
      json.addProperty("epoch", build.epoch());
      json.addProperty("entries", build.entries());
      json.addProperty("bytes", build.bytes());
      json.add("names", new Gson().toJsonTree(build.notes().names()));
      json.add(
          "attached_to",
          new Gson().toJsonTree(build.notes().attachedTo().stream().map(Hash::toString).toList()));
      json.addProperty("seeded_percent", build.notes().seededPercent());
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
