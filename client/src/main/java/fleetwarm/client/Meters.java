package fleetwarm.client;

import java.util.concurrent.atomic.AtomicLong;

/** The live numbers behind {@link Counters}. Any thread may touch them. */
public class Meters {
  final AtomicLong received = new AtomicLong();
  final AtomicLong malformed = new AtomicLong();
  final AtomicLong packBytes = new AtomicLong();
  final AtomicLong feedBytes = new AtomicLong();
  final AtomicLong requests = new AtomicLong();
  final AtomicLong left = new AtomicLong();
  final AtomicLong failures = new AtomicLong();
  final AtomicLong saved = new AtomicLong();
  final AtomicLong refused = new AtomicLong();
  final AtomicLong withdrawn = new AtomicLong();
  final AtomicLong publishNs = new AtomicLong();
  volatile long queued;

  // Neither is true until the follower's first request has ended.
  volatile boolean reachable;
  volatile boolean away;

  private volatile long roundTripNs;
  private volatile long fastestAnswerNs = Long.MAX_VALUE;
  volatile boolean full;
  public volatile String problem = "";
  volatile long bootNs;
  volatile boolean partial;

  /** Empty, or the complaint. It outranks every other problem. */
  volatile String minority = "";

  /** The clock that times answers and a {@link Flush}. */
  long nowNs() {
    return System.nanoTime();
  }

  void addRoundTrip(long ns) {
    roundTripNs = roundTripNs == 0 ? ns : Math.min(roundTripNs, ns);
  }

  /** The least time that it took to connect to any node, so that no slow one can raise it. */
  long roundTripNs() {
    return roundTripNs;
  }

  void addAnswer(long ns) {
    fastestAnswerNs = Math.min(fastestAnswerNs, ns);
  }

  long fastestAnswerNs() {
    return fastestAnswerNs;
  }

  public Counters snapshot() {
    return new Counters(
        reachable,
        minority.isEmpty() ? problem : minority,
        received.get(),
        malformed.get(),
        packBytes.get(),
        feedBytes.get(),
        bootNs,
        requests.get(),
        queued,
        saved.get(),
        refused.get(),
        withdrawn.get(),
        publishNs.get(),
        left.get(),
        failures.get(),
        full,
        !minority.isEmpty(),
        partial);
  }
}
