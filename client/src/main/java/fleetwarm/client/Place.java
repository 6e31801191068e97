package fleetwarm.client;

import fleetwarm.protocol.Sender;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Where one node may be, and what was last found there. Its {@link Bearings} guard it. */
public final class Place {
  final Address address;

  /** One of the several hosts of that name, or null if the name has only one. */
  final @Nullable String host;

  /** How many threads are looking its name up, which is at most one. Any thread may touch this. */
  final AtomicInteger lookups = new AtomicInteger();

  /** What the last lookup that worked has found, as a new list each time. Any thread may too. */
  volatile List<String> found = List.of();

  /** Who has last answered here. */
  @Nullable Sender heard;

  long heardNs;

  /** Whether a call has failed since. */
  boolean hasFailed;

  /** The member of the client's cluster that it has last led to, or that has this name. */
  @Nullable String member;

  /** Whether it has led to several members, as a load balancer does. */
  boolean isShared;

  Place(Address address, @Nullable String host) {
    this.address = address;
    this.host = host;
  }

  boolean hasLedTo(Sender cluster) {
    return heard != null && heard.isOfTheClusterOf(cluster);
  }

  boolean leadsTo(Sender cluster) {
    return !hasFailed && hasLedTo(cluster);
  }

  boolean hasLedToAnotherThan(Sender cluster) {
    return heard != null && heard.cluster() != 0 && !heard.isOfTheClusterOf(cluster);
  }

  /** An address that leads to this place alone. */
  public Address exactly() {
    return host == null ? address : Address.ofLiteral(host, address.port());
  }
}
