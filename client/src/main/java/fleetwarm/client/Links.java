package fleetwarm.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One job's links to all nodes, which follow the {@link Directory}. Any thread may read or close
 * them, but only the job's own renews them, between two requests.
 */
final class Links {
  private final Network network;
  private final boolean isShuffled;
  private List<Address> addresses;
  private volatile List<Link> all;
  private boolean closed;

  private Links(Network network, boolean isShuffled) {
    this.network = network;
    this.isShuffled = isShuffled;
    addresses = network.directory.addresses();
    all = make(addresses, network.approach.nearest());
  }

  static Links inOrder(Network network) {
    return new Links(network, false);
  }

  /** The nearest, and the rest in an order of their own, so that a dead node's clients spread. */
  static Links shuffled(Network network) {
    return new Links(network, true);
  }

  List<Link> all() {
    return all;
  }

  int size() {
    return all.size();
  }

  /** Returns whether the nodes have changed. */
  boolean renew() {
    return renew(network.approach.nearest());
  }

  /** The same, and shuffled links then begin with that address if they have it. */
  @SuppressWarnings("ReferenceEquality") // The directory keeps its list until that changes.
  synchronized boolean renew(@Nullable Address first) {
    List<Address> latest = network.directory.addresses();
    if (latest == addresses || closed) {
      return false;
    }
    network.discard(all);
    all = make(latest, first);
    addresses = latest;
    return true;
  }

  /** After a request has failed: asks for the members if that may help, and renews the links. */
  boolean lookForOthers() throws InterruptedException {
    network.directory.noteFailure();
    network.directory.learnIfDue();
    return renew();
  }

  synchronized void close() {
    closed = true;
    network.discard(all);
  }

  private List<Link> make(List<Address> to, @Nullable Address first) {
    List<Address> ordered = new ArrayList<>(to);
    if (isShuffled) {
      Collections.shuffle(ordered, Chance.RANDOM);
      Collections.swap(ordered, 0, first == null ? 0 : Math.max(0, first.placeIn(ordered)));
    }
    return network.linksTo(ordered);
  }
}
