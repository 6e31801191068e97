package fleetwarm.client;

import fleetwarm.protocol.Received;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Stands before the {@link Receiver}, and keeps its promises. Any client thread may call it. */
final class Inbox {
  private final Receiver receiver;
  private final long publisher;
  private final Meters meters;
  private final long startNs = System.nanoTime();
  private final Set<Long> variants = new HashSet<>();
  private int crowd = 1;
  private boolean reachableKnown;
  private volatile boolean closed;

  Inbox(Receiver receiver, long publisher, Meters meters) {
    this.receiver = receiver;
    this.publisher = publisher;
    this.meters = meters;
  }

  synchronized void deliver(List<Received> entries) {
    List<Received> fresh = new ArrayList<>(entries.size());
    for (Received entry : entries) {
      if (entry.publisher() != publisher && variants.add(entry.variant())) {
        fresh.add(entry);
      }
    }
    if (!fresh.isEmpty() && !closed) {
      meters.received.addAndGet(fresh.size());
      receiver.received(fresh);
    }
  }

  synchronized void booted() {
    if (meters.bootNs == 0 && !closed) {
      meters.bootNs = System.nanoTime() - startNs;
      receiver.booted();
    }
  }

  synchronized void reachable(boolean reachable) {
    if ((!reachableKnown || reachable != meters.reachable) && !closed) {
      reachableKnown = true;
      meters.reachable = reachable;
      receiver.reachable(reachable);
    }
  }

  synchronized void crowd(int instances) {
    crowd = Math.max(crowd, instances);
    if (!closed) {
      receiver.crowd(crowd);
    }
  }

  void close() {
    closed = true;
  }
}
