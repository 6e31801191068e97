package fleetwarm.node.serve;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Roll;
import fleetwarm.protocol.Scope;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link Roll} of each build. It knows an instance by its id, since a proxy may close its
 * connection after each poll, or share one among many. Any thread may call it.
 */
final class Sightings {
  /** For each service, so that none can crowd out another. */
  private static final int MOST = 100_000;

  /** By then each instance that found no room has asked again. */
  private static final long OVERFLOW_MS = Heartbeat.LONGEST_WAIT_MS + Roll.RETURN_MS;

  /** A poll beside a download has a connection of its own. */
  private record Key(Hash fingerprint, long id, boolean isBeside) {}

  private static final class Sighting {
    final String state;
    final long atMs;
    @Nullable Reply connected;
    long hungUpAtMs;

    Sighting(String state, long atMs, Reply reply) {
      this.state = state;
      this.atMs = atMs;
      connected = reply;
    }

    synchronized boolean isGone(long nowMs) {
      if (connected != null && connected.isAbandoned()) {
        connected = null;
        hungUpAtMs = nowMs;
      }
      return connected == null && nowMs - hungUpAtMs >= Roll.RETURN_MS;
    }

    synchronized Roll.Instance of(long id, long nowMs) {
      return new Roll.Instance(id, state, Math.max(0, nowMs - atMs), connected != null);
    }
  }

  private static final class Book {
    final Map<Key, Sighting> sightings = new ConcurrentHashMap<>();
    volatile long wholeFromMs = Long.MIN_VALUE;
  }

  private final Map<String, Book> byOwner = new ConcurrentHashMap<>();
  private final long wholeFromMs;

  Sightings(long nowMs) {
    wholeFromMs = nowMs + Roll.RETURN_MS;
  }

  void note(Request.Follow follow, Reply reply, long nowMs) {
    Book book = bookOf(follow.fingerprint());
    Key key = new Key(follow.fingerprint(), reply.caller(), follow.cursor().looksBack());
    if (book.sightings.size() < MOST || book.sightings.containsKey(key)) {
      book.sightings.put(key, new Sighting(follow.state(), nowMs, reply));
    } else {
      book.wholeFromMs = nowMs + OVERFLOW_MS;
    }
  }

  /** Call it every second. */
  void forgetThoseGone(long nowMs) {
    byOwner.values().forEach(book -> book.sightings.values().removeIf(each -> each.isGone(nowMs)));
  }

  Roll roll(Member member, Hash fingerprint, boolean isRevoked, long nowMs) {
    Book book = bookOf(fingerprint);
    List<Roll.Instance> instances =
        book.sightings.entrySet().stream()
            .filter(
                each ->
                    each.getKey().fingerprint().equals(fingerprint)
                        && !each.getValue().isGone(nowMs))
            .map(each -> each.getValue().of(each.getKey().id(), nowMs))
            .toList();
    return new Roll(member, isRevoked, nowMs >= Math.max(wholeFromMs, book.wholeFromMs), instances);
  }

  private Book bookOf(Hash fingerprint) {
    return byOwner.computeIfAbsent(Scope.ownerOf(fingerprint), first -> new Book());
  }
}
