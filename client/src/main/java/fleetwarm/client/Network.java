package fleetwarm.client;

import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Sealer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** What all of one client's links share. Any thread may call it. */
public final class Network {
  private static final int FIRST_SILENCE_MS = 100;

  /** A race asks a second node after so long, and each further one after twice that. */
  final int firstSilenceMs;

  /** A tool is no crowd: it has no budget, and all that it asks is urgent. */
  boolean isOfATool;

  public final Meters meters;
  final Resolver resolver;
  final Approach approach;
  public final Bearings bearings;
  public final Directory directory;

  /** By which the nodes know this client, or 0 until it has one. */
  volatile long id;

  private final FleetKey key;
  private final List<Link> all = new CopyOnWriteArrayList<>();
  private @Nullable Sealer sealer;

  /** When the first request left that no node has reacted to, if there is one. */
  private volatile long askedNs;

  private volatile boolean unanswered;
  private volatile boolean closed;

  Network(CacheClient.Config config, Resolver resolver, Meters meters) {
    this(config.addresses(), config.key(), config.approach(), resolver, meters, FIRST_SILENCE_MS);
  }

  public Network(List<Address> addresses, FleetKey key, Approach approach) {
    this(addresses, key, approach, new Resolver(), new Meters(), FIRST_SILENCE_MS);
    isOfATool = true;
  }

  Network(
      List<Address> addresses,
      FleetKey key,
      Approach approach,
      Resolver resolver,
      Meters meters,
      int firstSilenceMs) {
    this.firstSilenceMs = firstSilenceMs;
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("the cache needs at least one address");
    }
    this.approach = approach;
    Bearings shared = approach.bearings();
    bearings = shared != null ? shared : new Bearings(addresses, approach.isFixed());
    directory = new Directory(this, bearings);
    this.key = key;
    this.resolver = resolver;
    this.meters = meters;
  }

  /** Made on first use, which is never on the caller's thread: ciphers are slow to set up. */
  public synchronized Sealer sealer() {
    if (sealer == null) {
      sealer = id == 0 ? new Sealer(key) : new Sealer(key, id);
      id = sealer.caller();
    }
    return sealer;
  }

  Budget newBudget() {
    return bearings.budget.forAJob();
  }

  /** A new link to every address. Each job has its own, so that none waits behind another. */
  List<Link> newLinks() {
    return linksTo(bearings.toCall());
  }

  public List<Link> linksTo(List<Place> ordered) {
    List<Link> links = new ArrayList<>();
    for (Place place : ordered) {
      links.add(new Link(this, place, links.size()));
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

  public long unansweredMs() {
    return unanswered ? Clock.msSince(askedNs) : 0;
  }

  /** Whether every node has had its chance and none has reacted, so that an exit need not wait. */
  boolean isKnownSilent() {
    return !meters.reachable && unansweredMs() >= 2L * firstSilenceMs * bearings.toCall().size();
  }

  boolean isClosed() {
    return closed;
  }

  public void close() {
    closed = true;
    for (Link link : all) {
      link.close();
    }
    resolver.close();
  }
}
