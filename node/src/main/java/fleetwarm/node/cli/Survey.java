package fleetwarm.node.cli;

import fleetwarm.client.Address;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.client.admin.CacheAdmin.NodeAnswer;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Release;
import fleetwarm.node.store.StandIns;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the nodes said of themselves, taken together. */
final class Survey {
  static final String NOT_SERVING = "no node is ready and in touch with a majority";
  static final String BUILD_HELP = "A build's name, or 8 or more digits of its fingerprint.";

  /** An instance says only once that it names a minority, and may have been mended since. */
  private static final long MINORITY_SHOWN_MS = Duration.ofHours(24).toMillis();

  private final List<NodeAnswer> answers;
  private final List<Build> builds;
  private final List<Build> pinned;

  Survey(List<NodeAnswer> answers) {
    this(answers, false);
  }

  private Survey(List<NodeAnswer> answers, boolean goesByMajority) {
    this.answers = answers;
    List<Build> merged = merge(goesByMajority ? epochsOfAMajority() : Map.of());
    pinned = merged.stream().filter(build -> build.notes().pinned()).toList();
    builds = Releases.withPinsShared(merged, pinned);
  }

  /** A build is in the epoch in which a majority still serves it, though another has retired it. */
  Survey byMajority() {
    return new Survey(answers, true);
  }

  /** It may leave out the builds that neither have this name nor may be meant by it. */
  static List<NodeAnswer> ask(CacheAdmin admin, @Nullable String wanted, boolean hurries)
      throws InterruptedException {
    return admin.status(wanted == null || mayBeDigits(wanted) ? "" : wanted, hurries);
  }

  static boolean mayBeDigits(String wanted) {
    return new Request.Status(wanted).mayBeDigits();
  }

  /** A survey that has seen everything that is saved of the wanted builds, pins among it. */
  static Survey ofMajority(CacheAdmin admin, String wanted)
      throws IOException, InterruptedException {
    return ofMajority(ask(admin, wanted, /* hurries= */ false));
  }

  static Survey ofMajority(List<NodeAnswer> answers) throws IOException {
    Survey survey = toChange(answers);
    if (!survey.has(Member::majority, NodeStatus::ready)) {
      throw new IOException("no majority of the cluster answered as ready; see 'fleetwarm status'");
    } else if (!survey.has(Member::majority, NodeStatus::confirmed)) {
      throw new IOException(
          "the nodes that answered cannot rule out an old disk, and so may not know of a pin; "
              + "start or replace the missing members");
    }
    return survey;
  }

  /** A survey that has seen every pin and every use that any member knows of, ready or not. */
  static Survey ofAll(CacheAdmin admin, @Nullable String wanted)
      throws IOException, InterruptedException {
    admin.checkOneCluster();
    Survey survey = toChange(ask(admin, wanted, /* hurries= */ false));
    if (!survey.has(Member::clusterSize, any -> true)) {
      throw new IOException(
          "retiring needs every member; start, replace or remove"
              + (" those that are missing (" + survey.states() + ")"));
    }
    return survey;
  }

  /** The fingerprint, and the names and the service if there are any. */
  static String title(Build build) {
    List<String> names = build.notes().names();
    return build.fingerprint()
        + (names.isEmpty() ? "" : " (" + String.join(", ", names) + ")")
        + (build.service().isEmpty() ? "" : " of " + build.service());
  }

  /** Refuses one of a build's several names: even the latest does not run after a rollback. */
  static void checkMeansAll(String wanted, Build build, String verb) {
    List<String> names = build.notes().names();
    if (names.size() > 1 && names.contains(wanted)) {
      throw new IllegalArgumentException(
          "releases with the same code share their entries, and '%s' is one of several: %s; to %s them all, give the fingerprint"
              .formatted(wanted, title(build), verb));
    }
  }

  List<NodeAnswer> answers() {
    return answers;
  }

  List<NodeStatus> statuses() {
    return answers.stream().map(NodeAnswer::status).filter(Objects::nonNull).toList();
  }

  /** The id of the cluster whose builds these are. Some member of one must have answered. */
  long cluster() {
    return NodeStatus.ofOneCluster(statuses()).get(0).member().cluster();
  }

  /** See {@link NodeStatus#lastGapEpochMs}. */
  long lastGapEpochMs() {
    return NodeStatus.ofOneCluster(statuses()).stream()
        .mapToLong(NodeStatus::lastGapEpochMs)
        .max()
        .orElse(0);
  }

  List<Address> answering() {
    return answers.stream().filter(each -> each.status() != null).map(NodeAnswer::address).toList();
  }

  /** Whether some ready node is in touch with a majority of its cluster, counting itself. */
  boolean isServing() {
    return statuses().stream()
        .filter(NodeStatus::ready)
        .anyMatch(
            node ->
                1 + node.peers().stream().filter(NodeStatus.Peer::reachable).count()
                    >= node.member().majority());
  }

  /** Whether so many distinct members of one cluster have answered so. */
  private boolean has(ToIntFunction<Member> needed, Predicate<NodeStatus> counts) {
    List<NodeStatus> cluster = NodeStatus.ofOneCluster(statuses());
    return !cluster.isEmpty()
        && NodeStatus.members(cluster, counts) >= needed.applyAsInt(cluster.get(0).member());
  }

  private List<NodeStatus> foreign() {
    List<NodeStatus> cluster = NodeStatus.ofOneCluster(statuses());
    return statuses().stream()
        .filter(status -> status.member().cluster() != 0)
        .filter(status -> !status.member().isOfAnyGenerationOf(cluster.get(0).member()))
        .toList();
  }

  /** A change must not go to one cluster because of what another has. */
  private static Survey toChange(List<NodeAnswer> answers) throws IOException {
    Survey survey = new Survey(answers);
    if (answers.stream().anyMatch(NodeAnswer::isForeign)) {
      throw new IOException("--cache names ready nodes of several clusters; name only one's");
    }
    return survey;
  }

  /**
   * Each build as the node with the most of it has it, the last used first. Builds that no node has
   * seen in use come last, the latest named first.
   */
  List<Build> builds() {
    return builds;
  }

  /** Those with a pin of their own. */
  List<Build> pinned() {
    return pinned;
  }

  private List<Build> merge(Map<Hash, Long> served) {
    Map<Hash, Build> merged = new HashMap<>();
    for (NodeStatus status : NodeStatus.ofOneCluster(statuses())) {
      status.builds().stream()
          .filter(
              build -> build.epoch() <= served.getOrDefault(build.fingerprint(), Long.MAX_VALUE))
          .forEach(build -> merged.merge(build.fingerprint(), build, Build::and));
    }
    return merged.values().stream()
        .filter(build -> !StandIns.include(build.fingerprint())) // Nodes of cd585b2e list them.
        .sorted(
            Comparator.comparingLong(Build::lastSeenInUseEpochMs)
                .thenComparingLong(build -> build.notes().lastNamedAtS())
                .reversed()
                .thenComparing(Build::fingerprint))
        .toList();
  }

  private Map<Hash, Long> epochsOfAMajority() {
    Map<BuildId, Set<Integer>> holders = new HashMap<>();
    Map<Hash, Long> epochs = new HashMap<>();
    for (NodeStatus status : NodeStatus.ofOneCluster(statuses())) {
      for (Build build : status.builds()) {
        Set<Integer> members =
            holders.computeIfAbsent(
                new BuildId(build.fingerprint(), build.epoch()), first -> new HashSet<>());
        if (members.add(status.member().index()) && members.size() >= status.member().majority()) {
          epochs.put(build.fingerprint(), build.epoch());
        }
      }
    }
    return epochs;
  }

  List<Build> named(String name) {
    return builds().stream().filter(build -> build.notes().names().contains(name)).toList();
  }

  /** The builds that have this name or whose fingerprints start so. There is at least one. */
  List<Build> matching(String wanted) {
    String digits = mayBeDigits(wanted) ? wanted.toLowerCase(Locale.ROOT) : null;
    List<Build> matches =
        builds.stream()
            .filter(
                build ->
                    build.notes().names().contains(wanted)
                        || (digits != null && build.fingerprint().toString().startsWith(digits)))
            .toList();
    if (matches.isEmpty()) {
      throw new IllegalArgumentException(
          "no build is named '"
              + wanted
              + "', or has it as its first 8 or more digits; see 'fleetwarm status'");
    }
    return matches;
  }

  /** The same, if they are surely one release. */
  List<Build> find(String wanted) {
    List<Build> matches = matching(wanted);
    checkOneRelease(matches, wanted);
    return matches;
  }

  /** The {@link #matching} builds, but for those that may be anybody's, unless all may. */
  List<Build> meant(String wanted) {
    List<Build> matches = matching(wanted);
    List<Build> known =
        matches.stream()
            .filter(build -> !(Releases.mayBeAnybodys(build) && hasOnly(wanted, build)))
            .toList();
    return known.isEmpty() ? matches : known;
  }

  /** One release, with those builds of its service and name that have no code yet. */
  List<Build> findRelease(String wanted) throws IOException {
    NodeStatus.checkOneService(matching(wanted), wanted);
    List<Build> builds = meant(wanted);
    checkOneRelease(
        builds.stream()
            .filter(build -> Releases.mayBeAnybodys(build) || !hasOnly(wanted, build))
            .toList(),
        wanted);
    return builds;
  }

  private static boolean hasOnly(String name, Build build) {
    return Release.of(build).hasOnlyAName() && build.notes().name().equals(name);
  }

  static void checkOneRelease(List<Build> matches, String wanted) {
    if (matches.size() > 1 && !Releases.areOne(matches, wanted)) {
      List<String> all = matches.stream().map(Survey::title).toList();
      throw new IllegalArgumentException(
          "'"
              + wanted
              + "' fits several builds; give one's fingerprint: "
              + String.join("; ", all));
    }
  }

  /** Each node's state or problem. */
  String states() {
    return answers.stream()
        .map(
            each ->
                each.status() == null
                    ? each.problem()
                    : each.address() + ": " + each.status().state())
        .collect(Collectors.joining("; "));
  }

  /** What keeps publishes from being saved by nodes that are up. */
  List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    List<Member> members = statuses().stream().map(NodeStatus::member).distinct().toList();
    int named = members.size() + answers.size() - statuses().size();
    if (!members.isEmpty() && named < members.get(0).majority()) {
      warnings.add(
          "--cache names only %s of the %s nodes, and no publish is saved without a majority"
              .formatted(named, members.get(0).clusterSize()));
    }
    if (!foreign().isEmpty() || answers.stream().anyMatch(NodeAnswer::isForeign)) {
      warnings.add("a node has the data folder of another cluster; its builds are left out");
    }
    statuses().stream()
        .filter(status -> status.state().contains(NodeStatus.FULL))
        .findAny()
        .ifPresent(status -> warnings.add("a node is " + status.state()));
    for (Build build : builds()) {
      if (build.notes().revoked() && build.entries() > 0) {
        warnings.add(title(build) + " is revoked, so its instances compile for themselves");
      }
      long agoMs = System.currentTimeMillis() - 1_000 * build.notes().minorityAtS();
      if (agoMs < MINORITY_SHOWN_MS) {
        warnings.add(
            "%s ago an instance of %.16s had a --cache that names a minority of the nodes, and could save nothing"
                .formatted(Units.time(agoMs), build.fingerprint()));
      }
    }
    return warnings;
  }
}
