package fleetwarm.node.serve;

import static java.util.Comparator.comparingLong;
import static java.util.function.BinaryOperator.maxBy;
import static java.util.stream.Collectors.toMap;

import fleetwarm.protocol.Census;
import fleetwarm.protocol.Followers;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Scope;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The state that each follower's last poll named. It is kept with the follower's connection, so the
 * limit on connections bounds it, and an instance that ends or moves is gone at once. Any thread
 * may call it.
 */
final class Attendance {
  /** A follower that has not asked for so long is frozen, or its machine is gone. */
  private static final long SILENT_MS = Heartbeat.LONGEST_WAIT_MS + 1_000;

  private static final String READING_SEEDER = "a seeder with a reader's key";

  private record Sighting(
      Followers.State state, long caller, String cohort, String service, long atMs) {}

  /** By build, and then by connection. */
  private final Map<Hash, Map<Object, Sighting>> sightings = new ConcurrentHashMap<>();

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
    sightings.compute(
        follow.fingerprint(),
        (build, known) -> {
          Map<Object, Sighting> its = known != null ? known : new ConcurrentHashMap<>();
          reply.listIn(its, sighting);
          return its;
        });
  }

  /** Those that have had followers since the last call. */
  List<Hash> takeBuilds() {
    List<Hash> builds = List.copyOf(sightings.keySet());
    builds.forEach(
        build -> sightings.computeIfPresent(build, (same, its) -> its.isEmpty() ? null : its));
    return builds;
  }

  /** That of some follower of the build, if it has one. */
  Optional<String> cohortAt(Hash build, long nowMs) {
    return present(sightings.getOrDefault(build, Map.of()), nowMs).findAny().map(Sighting::cohort);
  }

  private static Stream<Sighting> present(Map<Object, Sighting> ofBuild, long nowMs) {
    return ofBuild.values().stream().filter(sighting -> nowMs - sighting.atMs() < SILENT_MS);
  }

  /** The service of each followed build, as far as its followers' keys tell. */
  Map<Hash, String> services() {
    return sightings.values().stream()
        .flatMap(its -> its.values().stream())
        .filter(each -> !each.service().isEmpty())
        .collect(toMap(each -> each.state().fingerprint(), Sighting::service, (one, same) -> one));
  }

  /** A proxy may send one follower's polls over many connections. */
  List<Followers.Follower> followers(Scope scope, long nowMs) {
    return sightings.entrySet().stream()
        .filter(each -> scope.admits(each.getKey()))
        .flatMap(each -> present(each.getValue(), nowMs))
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
