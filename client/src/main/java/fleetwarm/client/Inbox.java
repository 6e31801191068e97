package fleetwarm.client;

import fleetwarm.protocol.Note;
import fleetwarm.protocol.Received;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Stands before the {@link Receiver}, keeps its promises, and outlives whatever it throws. Any
 * client thread may call it.
 */
final class Inbox {
  /** The variants that it remembers having delivered, at about 70 bytes each. */
  private static final int MAX_SEEN = 65_536;

  private final Receiver receiver;
  private final long publisher;
  private final Meters meters;
  private final Announcer announcer;
  private final long startNs = System.nanoTime();

  /** Its own lock guards it, so that forgetting never waits for the receiver. */
  private final Set<Long> seen = new LinkedHashSet<>();

  private final Set<String> failedJobs = new HashSet<>();
  private volatile boolean closed;
  private volatile boolean revoked;

  Inbox(Receiver receiver, long publisher, Meters meters, Announcer announcer) {
    this.receiver = receiver;
    this.publisher = publisher;
    this.meters = meters;
    this.announcer = announcer;
  }

  boolean isRevoked() {
    return revoked;
  }

  synchronized void deliver(List<Received> entries) {
    if (revoked) {
      return;
    }
    List<Received> fresh = new ArrayList<>(entries.size());
    for (Received entry : entries) {
      if (Note.isNote(entry.routine())) {
        takeNote(entry);
      } else if (entry.publisher() != publisher && isNew(entry.variant())) {
        fresh.add(entry);
      }
    }
    if (!fresh.isEmpty() && !closed) {
      meters.received.addAndGet(fresh.size());
      announcer.sawCode();
      try {
        receiver.received(fresh);
      } catch (Throwable thrown) {
        failed("Receiver.received", thrown);
      }
    }
  }

  synchronized void leave(List<String> routines) {
    meters.left.addAndGet(routines.size());
    try {
      for (int i = 0; i < routines.size() && !closed; i++) {
        receiver.left(routines.get(i));
      }
    } catch (Throwable thrown) {
      failed("Receiver.left", thrown);
    }
  }

  void forget(long variant) {
    synchronized (seen) {
      seen.remove(variant);
    }
  }

  synchronized void booted() {
    if (meters.bootNs == 0 && !closed) {
      meters.bootNs = System.nanoTime() - startNs;
      try {
        receiver.booted();
      } catch (Throwable thrown) {
        failed("Receiver.booted", thrown);
      }
    }
  }

  synchronized void reachable(boolean reachable) {
    if (!(reachable ? meters.reachable : meters.away) && !closed) {
      meters.away = !reachable;
      meters.reachable = reachable;
      try {
        receiver.reachable(reachable);
      } catch (Throwable thrown) {
        failed("Receiver.reachable", thrown);
      }
    }
  }

  /** Delivers nothing from now on. */
  synchronized void revoke() {
    if (!revoked && !closed) {
      revoked = true;
      try {
        receiver.revoked();
      } catch (Throwable thrown) {
        failed("Receiver.revoked", thrown);
      }
    }
  }

  synchronized void crowd(int instances) {
    try {
      if (!closed) {
        receiver.crowd(instances);
      }
    } catch (Throwable thrown) {
      failed("Receiver.crowd", thrown);
    }
  }

  synchronized void unseeded(String difference) {
    try {
      if (!closed) {
        receiver.unseeded(difference);
      }
    } catch (Throwable thrown) {
      failed("Receiver.unseeded", thrown);
    }
  }

  synchronized void unavailable(String why) {
    try {
      receiver.unavailable(why);
    } catch (Throwable thrown) {
      failed("Receiver.unavailable", thrown);
    }
  }

  /** Reaches the receiver during the flush at exit too, which may be the first to find trouble. */
  synchronized void warn(String message) {
    try {
      receiver.warn(message);
    } catch (Throwable thrown) {
      meters.failures.incrementAndGet();
    }
  }

  /** Counts a throwable that a client's thread has survived, and shows the first of each job. */
  synchronized void failed(String job, Throwable thrown) {
    meters.failures.incrementAndGet();
    if (thrown instanceof OutOfMemoryError) {
      return; // The heap is the service's, and so is that news.
    }
    meters.problem = job + " failed: " + thrown;
    if (failedJobs.add(job)) {
      StringWriter trace = new StringWriter();
      thrown.printStackTrace(new PrintWriter(trace));
      warn(job + " failed, and the cache's client carries on: " + trace.toString().strip());
    }
  }

  void close() {
    closed = true;
  }

  private void takeNote(Received entry) {
    Note note = Note.of(entry);
    if (note != null) {
      announcer.saw(note);
    }
  }

  private boolean isNew(long variant) {
    if (receiver instanceof CopyingReceiver) {
      return true;
    }
    synchronized (seen) {
      boolean added = seen.add(variant);
      if (seen.size() > MAX_SEEN) {
        seen.remove(seen.iterator().next());
      }
      return added;
    }
  }
}
