package fleetwarm.client;

import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Sealer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** What all of one client's links share. Any thread may call it. */
final class Network {
  final Meters meters = new Meters();
  final Resolver resolver;

  private final List<Address> addresses;
  private final FleetKey key;
  private @Nullable Sealer sealer;

  Network(List<Address> addresses, FleetKey key, Resolver resolver) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("the cache needs at least one address");
    }
    this.addresses = List.copyOf(addresses);
    this.key = key;
    this.resolver = resolver;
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
    return linksTo(addresses);
  }

  /** In an order of their own, so that a dead node's clients spread over all the others. */
  List<Link> newShuffledLinks() {
    List<Address> shuffled = new ArrayList<>(addresses);
    Collections.shuffle(shuffled, ThreadLocalRandom.current());
    return linksTo(shuffled);
  }

  private List<Link> linksTo(List<Address> ordered) {
    List<Link> links = new ArrayList<>();
    for (Address address : ordered) {
      links.add(new Link(this, address, links.size()));
    }
    return links;
  }

  static Thread startThread(String job, Runnable body) {
    Thread thread = new Thread(body, "fleetwarm-" + job);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }
}
