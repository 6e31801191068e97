package fleetwarm.client;

import java.util.concurrent.atomic.AtomicLong;

/** The live numbers behind {@link Counters}. Any thread may touch them. */
final class Meters {
  final AtomicLong received = new AtomicLong();
  final AtomicLong malformed = new AtomicLong();
  final AtomicLong packBytes = new AtomicLong();
  final AtomicLong feedBytes = new AtomicLong();
  final AtomicLong requests = new AtomicLong();
  final AtomicLong queued = new AtomicLong();
  final AtomicLong saved = new AtomicLong();
  final AtomicLong refused = new AtomicLong();
  final AtomicLong withdrawn = new AtomicLong();
  final AtomicLong publishNs = new AtomicLong();
  volatile boolean reachable;
  volatile String problem = "";
  volatile long bootNs;

  Counters snapshot() {
    return new Counters(
        reachable,
        problem,
        received.get(),
        malformed.get(),
        packBytes.get(),
        feedBytes.get(),
        bootNs,
        requests.get(),
        queued.get(),
        saved.get(),
        refused.get(),
        withdrawn.get(),
        publishNs.get());
  }
}
