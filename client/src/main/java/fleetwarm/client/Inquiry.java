package fleetwarm.client;

import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Asks every place who is there, and then the members whom they name. Each call takes its answer to
 * the {@link Bearings}, as any other does. It is used once, by one thread.
 */
public final class Inquiry {
  public static final int TIMEOUT_MS = 3_000;
  static final int STRAGGLER_MS = 100;

  private final Network network;
  private final List<Place> asked = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();
  private final List<String> problems = new ArrayList<>();
  private final long timeoutMs;
  private Broadcast broadcast;

  public Inquiry(Network network, long timeoutMs) {
    this.network = network;
    this.timeoutMs = timeoutMs;
    broadcast = newBroadcast();
  }

  /** Returns what went wrong at each place that gave no answer. */
  public List<String> run(long sinceNs) throws InterruptedException {
    try {
      if (askEverywhere(sinceNs)) {
        broadcast = newBroadcast();
        askEverywhere(sinceNs);
      }
      return problems;
    } finally {
      network.discard(links);
    }
  }

  /** Looks only for the members that have no place, and so decides nothing about the home. */
  void seek(long sinceNs) throws InterruptedException {
    try {
      var unused = ask(sinceNs, /* isNarrow= */ true);
    } finally {
      network.discard(links);
    }
  }

  /** Returns whether that has ended in a new home, whose members have yet to be asked. */
  private boolean askEverywhere(long sinceNs) throws InterruptedException {
    return ask(sinceNs, /* isNarrow= */ false) && network.bearings.endInquiry(System.nanoTime());
  }

  /** Returns false if the client was closed meanwhile. */
  private boolean ask(long sinceNs, boolean isNarrow) throws InterruptedException {
    Bearings bearings = network.bearings;
    do {
      askAll(toAsk(sinceNs, isNarrow, Clock.msSince(sinceNs) >= STRAGGLER_MS));
      if (broadcast.isOver()) {
        askAll(toAsk(sinceNs, isNarrow, /* isLate= */ true));
      }
    } while (awaitMore());
    if (network.isClosed()) {
      return false;
    }
    for (Call call : broadcast.calls()) {
      if (call.answer() == null) {
        bearings.wasSilent(call.link.place, sinceNs);
        problems.add(call.problem());
      }
    }
    return true;
  }

  private Set<Place> toAsk(long sinceNs, boolean isNarrow, boolean isLate) {
    return isNarrow ? network.bearings.toSeekAt(isLate) : network.bearings.toAsk(sinceNs, isLate);
  }

  private Broadcast newBroadcast() {
    return new Broadcast(List.of(), Request.Members.ask(), Clock.after(timeoutMs));
  }

  /** Runs, and returns the empty string if the given addresses lead to one cluster alone. */
  public String whyNotOneCluster() throws InterruptedException {
    List<String> problems = run(System.nanoTime());
    String ambiguity = network.bearings.ambiguity();
    if (!ambiguity.isEmpty() || network.bearings.home() != null) {
      return ambiguity;
    }
    return problems.isEmpty()
        ? "these nodes have not formed a cluster; see 'fleetwarm status'"
        : "no node of a cluster has answered (" + String.join("; ", problems) + ")";
  }

  private void askAll(Iterable<Place> places) {
    for (Place place : places) {
      if (!asked.contains(place)) {
        asked.add(place);
        Link link = network.linksTo(List.of(place)).get(0);
        link.isOfAnInquiry = true;
        links.add(link);
        broadcast.send(link, Request.Members.ask());
      }
    }
  }

  /** Returns false if there was nothing to wait for. */
  private boolean awaitMore() throws InterruptedException {
    if (broadcast.isOver() || broadcast.isOverdue()) {
      return false;
    }
    broadcast.nextWithin(STRAGGLER_MS);
    return true;
  }
}
