package fleetwarm.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One job's links to all nodes, which follow the {@link Bearings}. Any thread may read or close
 * them, but only the job's own renews them, between two requests.
 */
public final class Links {
  final Network network;

  private final boolean isShuffled;
  private List<Place> places;
  private volatile List<Link> all;
  private boolean closed;

  private Links(Network network, boolean isShuffled) {
    this.network = network;
    this.isShuffled = isShuffled;
    places = network.bearings.toCall();
    all = make(places, network.approach.nearest());
  }

  public static Links inOrder(Network network) {
    return new Links(network, false);
  }

  /** The nearest, and the rest in an order of their own, so that a dead node's clients spread. */
  static Links shuffled(Network network) {
    return new Links(network, true);
  }

  public List<Link> all() {
    return all;
  }

  public int size() {
    return all.size();
  }

  /** Returns whether the nodes have changed. */
  public boolean renew() {
    return renew(network.approach.nearest());
  }

  /** The same, and shuffled links then begin with that address if they have it. */
  @SuppressWarnings("ReferenceEquality") // The bearings keep their list until that changes.
  synchronized boolean renew(@Nullable Address first) {
    List<Place> latest = network.bearings.toCall();
    if (latest == places || closed) {
      return false;
    }
    List<Link> old = all;
    all = make(latest, first);
    for (Link link : all) {
      link.takeOverFrom(old);
    }
    network.discard(old);
    places = latest;
    return true;
  }

  /** After a request has failed: asks for the members if that may help, and renews the links. */
  public boolean lookForOthers() throws InterruptedException {
    network.bearings.noteFailure();
    network.directory.learnIfDue();
    return renew();
  }

  synchronized void close() {
    closed = true;
    network.discard(all);
  }

  private List<Link> make(List<Place> to, @Nullable Address first) {
    List<Place> ordered = new ArrayList<>(to);
    if (isShuffled) {
      Collections.shuffle(ordered, Chance.RANDOM);
      for (int i = 0; first != null && i < ordered.size(); i++) {
        if (first.placeIn(List.of(ordered.get(i).exactly())) == 0) {
          Collections.swap(ordered, 0, i);
        }
      }
    }
    return network.linksTo(ordered);
  }
}
