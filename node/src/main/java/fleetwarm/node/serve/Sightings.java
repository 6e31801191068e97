package fleetwarm.node.serve;

import fleetwarm.protocol.Census;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Roll;
import fleetwarm.protocol.Roll.Contact;
import fleetwarm.protocol.Scope;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link Roll} of each build. It knows an instance by its id, since a proxy may close its
 * connection after each poll, or share one among many. Any thread may call it.
 */
final class Sightings {
  /** For each service, so that none can crowd out another. */
  private static final int MOST = 100_000;

  private static final int MOST_GONE = 32_768;

  /** By then each instance that found no room has asked again. */
  private static final long OVERFLOW_MS = Heartbeat.LONGEST_WAIT_MS + Roll.RETURN_MS;

  /** States that runtimes of 5a990681 report, but not its KeyedCache. */
  private static final Set<String> OF_OLD_RUNTIMES =
      Set.of(
          Census.WARM,
          Census.SEEDING,
          "no entries",
          "has not yet run a method that has an entry",
          "most entries' claims fail",
          "some work runs outside saved code");

  /** A poll beside a download has a connection of its own. */
  private record Key(Hash fingerprint, long id, boolean isBeside) {}

  private static final class Sighting {
    final long atMs;
    final boolean mayKeepCode;
    String state;
    @Nullable Reply connected;
    final String host;
    final long number;
    boolean hasTimedOut;
    boolean hasHungUp;
    boolean hasEnded;
    volatile boolean stays;
    long endedAtMs;

    Sighting(Request.Follow follow, long atMs, Reply reply, @Nullable Sighting before) {
      String state = follow.state();
      // An exit may outlast its goodbye, and go on polling.
      this.state = before != null && before.state.equals(Census.ENDING) ? Census.ENDING : state;
      this.atMs = atMs;
      mayKeepCode =
          !reply.knowsPurges()
              && !OF_OLD_RUNTIMES.contains(state)
              && (before == null || before.mayKeepCode);
      host = reply.host();
      number = reply.number();
      connected = reply;
    }

    synchronized Contact contact(long nowMs) {
      if (connected != null) {
        if (!connected.isAbandoned() && !state.equals(Census.ENDING)) {
          return Contact.CONNECTED;
        }
        hasTimedOut = connected.hasTimedOut();
        hasEnded = connected.wasReset() || state.equals(Census.ENDING);
        endedAtMs = hasHungUp ? endedAtMs : nowMs;
        hasHungUp = true;
        // A write that meets a reset closes the socket first, and tells why afterwards.
        if (hasTimedOut || hasEnded || nowMs - endedAtMs >= Roll.RETURN_MS) {
          connected = null;
        }
      }
      if (hasTimedOut) {
        return Contact.LOST;
      } else if (nowMs - endedAtMs < Roll.RETURN_MS) {
        return Contact.HUNG_UP;
      }
      state = state.equals(Census.REVOKED) || state.equals(Census.ENDING) ? state : "";
      return hasEnded || host.isEmpty() ? Contact.GONE : Contact.LOST;
    }

    /** One that was silent is not, as the many that move or end would soon crowd it out. */
    synchronized boolean isPast(long nowMs) {
      Contact contact = contact(nowMs);
      return contact == Contact.GONE || (contact == Contact.LOST && !hasTimedOut && !stays);
    }

    boolean isForgotten(long nowMs) {
      return nowMs - atMs >= Roll.MEMORY_MS && contact(nowMs) != Contact.CONNECTED;
    }

    synchronized Roll.Instance of(long id, long nowMs) {
      Contact contact = contact(nowMs);
      return new Roll.Instance(
          id, state, Math.max(0, nowMs - atMs), contact, mayKeepCode, host, number);
    }
  }

  private static final class Book {
    final Map<Key, Sighting> sightings = new ConcurrentHashMap<>();
    volatile long wholeFromMs = Long.MIN_VALUE;

    synchronized void lacksOneUntil(long ms) {
      wholeFromMs = Math.max(wholeFromMs, ms);
    }
  }

  private final Map<String, Book> byOwner = new ConcurrentHashMap<>();
  private final long wholeFromMs;

  /** Those that have ended, or have left for another node or for none. */
  private final Map<Key, Sighting> gone = new LinkedHashMap<>();

  Sightings(long nowMs) {
    wholeFromMs = nowMs + Roll.RETURN_MS;
  }

  void note(Request.Follow follow, Reply reply, long nowMs) {
    Book book = bookOf(follow.fingerprint());
    Key key = new Key(follow.fingerprint(), reply.caller(), follow.cursor().looksBack());
    if (book.sightings.size() < MOST || book.sightings.containsKey(key)) {
      book.sightings.compute(
          key,
          (same, before) ->
              before != null && before.number > reply.number()
                  ? before
                  : new Sighting(follow, nowMs, reply, before));
    } else {
      book.lacksOneUntil(nowMs + OVERFLOW_MS);
    }
  }

  /** Call it every second. */
  synchronized void forgetThoseGone(long nowMs) {
    for (Book book : byOwner.values()) {
      book.sightings.forEach(
          (key, sighting) -> {
            if (sighting.isForgotten(nowMs)) {
              book.sightings.remove(key, sighting);
            } else if (sighting.isPast(nowMs) && book.sightings.remove(key, sighting)) {
              gone.remove(key);
              gone.put(key, sighting);
            }
          });
    }
    Iterator<Sighting> oldest = gone.values().iterator();
    while (oldest.hasNext() && oldest.next().isForgotten(nowMs)) {
      oldest.remove();
    }
    while (gone.size() > MOST_GONE) {
      crowdOut(gone.keySet().iterator().next(), nowMs);
    }
  }

  /** Drops both polls of an instance. If it may still run, it takes its own service's room. */
  private void crowdOut(Key key, long nowMs) {
    Sighting last = Objects.requireNonNull(gone.remove(key));
    Sighting other = gone.remove(new Key(key.fingerprint(), key.id(), !key.isBeside()));
    last = other != null && other.number > last.number ? other : last;
    if (last.contact(nowMs) != Contact.LOST) {
      return;
    }
    Book book = bookOf(key.fingerprint());
    if (book.sightings.size() < MOST) {
      last.stays = true;
      book.sightings.putIfAbsent(key, last);
    } else {
      book.lacksOneUntil(last.atMs + Roll.MEMORY_MS);
    }
  }

  synchronized Roll roll(Member member, Hash fingerprint, boolean isRevoked, long nowMs) {
    Book book = bookOf(fingerprint);
    List<Roll.Instance> instances =
        Stream.concat(book.sightings.entrySet().stream(), gone.entrySet().stream())
            .filter(each -> each.getKey().fingerprint().equals(fingerprint))
            .map(each -> each.getValue().of(each.getKey().id(), nowMs))
            .toList();
    return new Roll(member, isRevoked, nowMs >= Math.max(wholeFromMs, book.wholeFromMs), instances);
  }

  private Book bookOf(Hash fingerprint) {
    return byOwner.computeIfAbsent(Scope.ownerOf(fingerprint), first -> new Book());
  }
}
