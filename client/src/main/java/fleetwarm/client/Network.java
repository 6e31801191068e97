package fleetwarm.client;

import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Sealer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** What all of one client's links share. Any thread may call it. */
final class Network {
  private static final int FIRST_SILENCE_MS = 100;

  /** A race asks a second node after so long, and each further one after twice that. */
  final int firstSilenceMs;

  final Meters meters;
  final Resolver resolver;
  final Directory directory;

  /** Set it before any link is made. */
  Approach approach = Approach.ANY;

  private final FleetKey key;
  private final List<Link> all = new CopyOnWriteArrayList<>();
  private @Nullable Sealer sealer;

  /** When the first request left that no node has reacted to, if there is one. */
  private volatile long askedNs;

  private volatile boolean unanswered;
  private volatile boolean closed;

  Network(List<Address> addresses, FleetKey key, Resolver resolver, Meters meters) {
    this(addresses, key, resolver, meters, FIRST_SILENCE_MS);
  }

  Network(
      List<Address> addresses, FleetKey key, Resolver resolver, Meters meters, int firstSilenceMs) {
    this.firstSilenceMs = firstSilenceMs;
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("the cache needs at least one address");
    }
    directory = new Directory(this, List.copyOf(addresses));
    this.key = key;
    this.resolver = resolver;
    this.meters = meters;
  }

  /** Made on first use, which is never on the caller's thread: ciphers are slow to set up. */
  synchronized Sealer sealer() {
    if (sealer == null) {
      sealer = new Sealer(key);
    }
    return sealer;
  }

  /** A new link to every address. Each job has its own, so that none waits behind another. */
  List<Link> newLinks() {
    return linksTo(directory.addresses());
  }

  List<Link> linksTo(List<Address> ordered) {
    List<Link> links = new ArrayList<>();
    for (Address address : ordered) {
      links.add(new Link(this, address, links.size()));
    }
    all.addAll(links);
    if (closed) {
      discard(links);
    }
    return links;
  }

  void discard(List<Link> links) {
    for (Link link : links) {
      link.close();
      all.remove(link);
    }
  }

  /** Notes that this process has done its part, and waits for a name service or a node. */
  void markAsked() {
    if (!unanswered) {
      askedNs = System.nanoTime();
      unanswered = true;
    }
  }

  /** Notes a reaction of any kind, a refused connection too. */
  void markAnswered() {
    unanswered = false;
  }

  long unansweredMs() {
    return unanswered ? Clock.msSince(askedNs) : 0;
  }

  /** Whether every node has had its chance and none has reacted, so that an exit need not wait. */
  boolean isKnownSilent() {
    return !meters.reachable
        && unansweredMs() >= 2L * firstSilenceMs * directory.addresses().size();
  }

  void close() {
    closed = true;
    resolver.close();
    for (Link link : all) {
      link.close();
    }
  }
}
