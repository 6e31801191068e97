package fleetwarm.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The thread that drives a {@link Following} over sockets. Any thread may close it. */
final class Follower implements Runnable {
  private static final int FULL_HEAP_MS = 100;

  private final CacheClient.Config config;
  private final Network network;
  private final SharedState shared;
  private final Links links;
  private final Following following;
  private final @Nullable RelayReader relay;
  private SocketNodes nodes;
  private boolean hasBooted;
  private volatile boolean closed;

  Follower(CacheClient.Config config, Network network, SharedState shared) {
    this.config = config;
    this.network = network;
    this.shared = shared;
    links = Links.shuffled(network);
    nodes = new SocketNodes(links.all());
    following =
        new Following(config, shared, network.newBudget(), nodes, Chance.RANDOM, System.nanoTime());
    Address relayAt = config.approach().relay();
    relay = relayAt == null ? null : new RelayReader(relayAt, network, shared.inbox, new Aside());
  }

  void close() {
    closed = true;
    links.close();
    if (relay != null) {
      relay.close();
    }
  }

  @Override
  public void run() {
    while (!closed) {
      try {
        stepSafely();
      } catch (Throwable fullHeap) {
        Threads.sleep(FULL_HEAP_MS);
      }
    }
    following.close();
  }

  private void stepSafely() {
    try {
      if (following.isDue(System.nanoTime())) {
        ask();
      }
      long wakeNs = following.step(System.nanoTime());
      if (!hasBooted && network.meters.bootNs != 0) {
        hasBooted = true;
        if (shared.warmth.isUnseeded() && config.traits().hasParts()) {
          Threads.start("comparison", new Comparison(config, network, shared));
        }
      }
      nodes.work(wakeNs, relay);
    } catch (InterruptedException notForUs) {
      // Only closing the client ends this thread.
    } catch (RuntimeException | Error e) {
      following.recover(System.nanoTime());
      shared.inbox.failed("following the cache", e);
      Threads.sleep(FULL_HEAP_MS);
    }
  }

  private void ask() {
    // Slow to load, and not to be mistaken for a node's silence or a hanging lookup.
    network.sealer();
    Sockets.current();
    followMembers();
    List<Integer> advice = relay == null ? null : relay.prepare(links.all(), following);
    following.ask(advice, System.nanoTime());
  }

  private void followMembers() {
    if (following.isUnanswered()) {
      network.bearings.noteFailure();
    }
    if (following.wantsTheMembers()) {
      network.directory.learnSoonIfDue();
    }
    Place used = following.server() < 0 ? null : nodes.links.get(following.server()).place;
    links.renew(used != null ? used.exactly() : network.approach.nearest());
    // If a full heap cuts this short, the next request does it again.
    if (!links.all().equals(nodes.links)) {
      SocketNodes others = new SocketNodes(links.all());
      following.turnTo(others, others.links.get(0).place.equals(used), System.nanoTime());
      nodes = others;
    }
  }

  /** A read from a relay blocks for a whole segment, and must not keep a revocation waiting. */
  private final class Aside implements Runnable {
    @Override
    public void run() {
      nodes.lookAside();
      following.stepAside(System.nanoTime());
    }
  }
}
