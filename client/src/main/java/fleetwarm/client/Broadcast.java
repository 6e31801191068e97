package fleetwarm.client;

import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One request to every address at once, under one deadline. It belongs to one thread. */
public final class Broadcast {
  private final BlockingQueue<Call> events = new LinkedBlockingQueue<>();
  private final List<Call> calls = new ArrayList<>();
  private final long allowedMs;
  private long deadlineNs;
  private boolean isEnding;
  private int unfinished;

  public Broadcast(List<Link> links, Request request, long deadlineNs) {
    this.deadlineNs = deadlineNs;
    allowedMs = Clock.msUntil(deadlineNs);
    for (Link link : links) {
      send(link, request);
    }
  }

  void send(Link link, Request request) {
    Call call = new Call(link, request, deadlineNs, Call.UNRACED, events);
    calls.add(call);
    unfinished++;
    link.submit(call);
  }

  /** Begins the time anew after some headway, unless the end has been brought forward. */
  void renew() {
    if (!isEnding) {
      deadlineNs = Clock.after(allowedMs);
    }
  }

  /** Brings the deadline forward for {@link #next}. */
  public void endWithin(long ms) {
    isEnding = true;
    deadlineNs = Clock.earlier(deadlineNs, Clock.after(ms));
  }

  /** The next call that was answered or failed; null once none is left or the time is up. */
  public @Nullable Call next() throws InterruptedException {
    return nextWithin(Integer.MAX_VALUE);
  }

  /** The same, and null also after so long. */
  @Nullable Call nextWithin(int ms) throws InterruptedException {
    long endNs = Clock.earlier(deadlineNs, Clock.after(ms));
    Call ended = isOver() ? null : events.poll(Clock.msUntil(endNs), TimeUnit.MILLISECONDS);
    unfinished -= ended == null ? 0 : 1;
    return ended;
  }

  boolean isOver() {
    return unfinished == 0;
  }

  boolean isOverdue() {
    return Clock.msUntil(deadlineNs) == 0;
  }

  /** The calls, in the order in which they were sent. */
  public List<Call> calls() {
    return calls;
  }
}
