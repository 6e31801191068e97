package fleetwarm.node.serve;

import static java.util.Comparator.comparingLong;
import static java.util.function.BinaryOperator.maxBy;
import static java.util.stream.Collectors.toMap;

import fleetwarm.protocol.Census;
import fleetwarm.protocol.Followers;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Request;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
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

  record Feed(Hash fingerprint, String cohort) {}

  private record Sighting(
      Followers.State state, long caller, String cohort, String service, long atMs) {}

  private final Map<Object, Sighting> byConnection = new ConcurrentHashMap<>();

  void note(Request.Follow follow, Reply reply, long nowMs) {
    String state =
        reply.isReader() && follow.state().equals(Census.SEEDING) ? READING_SEEDER : follow.state();
    reply.listIn(
        byConnection,
        new Sighting(
            new Followers.State(follow.fingerprint(), state),
            reply.caller(),
            follow.cohort(),
            reply.scope().service(),
            nowMs));
  }

  /** A proxy may send one follower's polls over many connections. */
  private Stream<Sighting> present(long nowMs) {
    return byConnection.values().stream()
        .filter(sighting -> nowMs - sighting.atMs() < SILENT_MS)
        .collect(toMap(Sighting::caller, each -> each, maxBy(comparingLong(Sighting::atMs))))
        .values()
        .stream();
  }

  /** Those that are being followed. */
  List<Feed> feeds(long nowMs) {
    return present(nowMs)
        .map(each -> new Feed(each.state().fingerprint(), each.cohort()))
        .distinct()
        .toList();
  }

  /** The service of each followed build, as far as its followers' keys tell. */
  Map<Hash, String> services() {
    return byConnection.values().stream()
        .filter(each -> !each.service().isEmpty())
        .collect(
            Collectors.toMap(
                each -> each.state().fingerprint(), Sighting::service, (one, same) -> one));
  }

  List<Followers.Follower> followers(long nowMs) {
    return present(nowMs)
        .map(
            each ->
                new Followers.Follower(
                    each.caller(), each.state(), Math.max(0, nowMs - each.atMs())))
        .toList();
  }
}
