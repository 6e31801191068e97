package fleetwarm.node.serve;

import static java.util.Comparator.comparingLong;
import static java.util.function.BinaryOperator.maxBy;
import static java.util.stream.Collectors.toMap;

import fleetwarm.protocol.Census;
import fleetwarm.protocol.Followers;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Presence;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The state that each follower's last poll named. It is kept with the follower's connection, so the
 * limit on connections bounds it, and an instance that ends or moves is gone at once. Its cohort is
 * remembered for a while. Any thread may call it.
 */
final class Attendance {
  /** A follower that has not asked for so long is frozen, or its machine is gone. */
  private static final long SILENT_MS = Heartbeat.LONGEST_WAIT_MS + 1_000;

  /** A reader can make up any number of builds and cohorts. */
  private static final int MOST_REMEMBERED = 16_384;

  private static final String READING_SEEDER = "a seeder with a reader's key";

  private record Sighting(
      Followers.State state, long caller, String cohort, String service, long atMs) {}

  /** The followers of one build and cohort. */
  private static final class Group {
    final Map<Object, Sighting> byConnection = new ConcurrentHashMap<>();
    volatile long seenAtMs;
    String naming = "";

    long agoMs(long nowMs) {
      return byConnection.isEmpty() ? Math.max(0, nowMs - seenAtMs) : 0;
    }
  }

  /** By build, and then by cohort. A build's groups come and go only in its {@code compute}. */
  private final Map<Hash, Map<String, Group>> groups = new ConcurrentHashMap<>();

  /** By the {@link Census#naming} that their followers have told while they had no code. */
  private final Map<String, Map<Group, Hash>> named = new ConcurrentHashMap<>();

  void note(Request.Follow follow, Reply reply, long nowMs) {
    String state =
        reply.isReader() && follow.state().equals(Census.SEEDING) ? READING_SEEDER : follow.state();
    Sighting sighting =
        new Sighting(
            new Followers.State(follow.fingerprint(), state),
            reply.caller(),
            follow.cohort(),
            reply.scope().service(),
            nowMs);
    String naming = Census.namingIn(state);
    see(
        follow.fingerprint(),
        follow.cohort(),
        nowMs,
        group -> {
          reply.listIn(group.byConnection, sighting);
          if (!naming.isEmpty()) {
            name(group, follow.fingerprint(), naming);
          }
        });
  }

  /** A seeder speaks to every node, and also in the moments when it does not follow. */
  void note(Request.Bid bid, long nowMs) {
    see(bid.fingerprint(), bid.cohort(), nowMs, group -> {});
  }

  private void see(Hash build, String cohort, long nowMs, Consumer<Group> then) {
    groups.compute(
        build,
        (same, known) -> {
          Map<String, Group> its = known != null ? known : new ConcurrentHashMap<>();
          Group group = its.computeIfAbsent(cohort, first -> new Group());
          group.seenAtMs = nowMs;
          then.accept(group);
          return its;
        });
  }

  private void name(Group group, Hash build, String naming) {
    if (naming.equals(group.naming)) {
      return;
    }
    named.computeIfPresent(
        group.naming, (same, all) -> all.remove(group) != null && all.isEmpty() ? null : all);
    group.naming = naming;
    if (!naming.isEmpty()) {
      named.compute(
          naming,
          (same, known) -> {
            Map<Group, Hash> all = known != null ? known : new ConcurrentHashMap<>();
            all.put(group, build);
            return all;
          });
    }
  }

  /** Forgets the cohorts that have left, and gives the builds that are known. */
  List<Hash> takeBuilds(long nowMs) {
    List<Hash> builds = List.copyOf(groups.keySet());
    AtomicInteger remembered = new AtomicInteger();
    for (Hash build : builds) {
      groups.computeIfPresent(
          build,
          (same, its) -> {
            its.values().removeIf(group -> forgets(group, build, remembered, nowMs));
            return its.isEmpty() ? null : its;
          });
    }
    return builds;
  }

  private boolean forgets(Group group, Hash build, AtomicInteger remembered, long nowMs) {
    if (!group.byConnection.isEmpty()) {
      group.seenAtMs = nowMs;
      return false;
    } else if (group.agoMs(nowMs) < Presence.MEMORY_MS
        && remembered.incrementAndGet() <= MOST_REMEMBERED) {
      return false;
    }
    name(group, build, "");
    return true;
  }

  /** Those whose followers have told this name while they had no code. */
  List<Hash> named(String name) {
    return List.copyOf(named.getOrDefault(Census.namingIn(Census.naming(name)), Map.of()).values());
  }

  Set<Hash> builds() {
    return Set.copyOf(groups.keySet());
  }

  /** It costs what it lists, however many follow. */
  List<Presence.Cohort> cohorts(Set<Hash> builds, long nowMs) {
    List<Presence.Cohort> cohorts = new ArrayList<>();
    for (Hash build : builds) {
      groups
          .getOrDefault(build, Map.of())
          .forEach(
              (cohort, its) -> cohorts.add(new Presence.Cohort(build, cohort, its.agoMs(nowMs))));
    }
    return cohorts;
  }

  /** That of some follower of the build, if it has one. */
  Optional<String> cohortAt(Hash build, long nowMs) {
    return groups.getOrDefault(build, Map.of()).values().stream()
        .map(group -> present(group, nowMs).findAny())
        .flatMap(Optional::stream)
        .findAny()
        .map(Sighting::cohort);
  }

  private static Stream<Sighting> present(Group group, long nowMs) {
    return group.byConnection.values().stream()
        .filter(sighting -> nowMs - sighting.atMs() < SILENT_MS);
  }

  /** The service of each followed build, as far as its followers' keys tell. */
  Map<Hash, String> services() {
    return groups.values().stream()
        .flatMap(its -> its.values().stream())
        .flatMap(group -> group.byConnection.values().stream())
        .filter(each -> !each.service().isEmpty())
        .collect(toMap(each -> each.state().fingerprint(), Sighting::service, (one, same) -> one));
  }

  /** A proxy may send one follower's polls over many connections. */
  List<Followers.Follower> followers(Scope scope, long nowMs) {
    return groups.entrySet().stream()
        .filter(each -> scope.admits(each.getKey()))
        .flatMap(each -> each.getValue().values().stream())
        .flatMap(group -> present(group, nowMs))
        .collect(toMap(Sighting::caller, each -> each, maxBy(comparingLong(Sighting::atMs))))
        .values()
        .stream()
        .map(
            each ->
                new Followers.Follower(
                    each.caller(), each.state(), Math.max(0, nowMs - each.atMs())))
        .toList();
  }
}
