package fleetwarm.client;

import fleetwarm.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of the cache, numbered from 0, as a driver offers them to a {@link Following} or a
 * {@link Race}. Each has one request at a time, and a new one ends the last. No method waits.
 */
public interface Nodes {
  int size();

  /** The least that any node has taken to accept a connection. */
  long roundTripNs();

  /** After so long a first node counts as silent. */
  int silenceMs();

  /** Whether a name has turned out to stand for several nodes, so that others will follow. */
  boolean areOutdated();

  Exchange ask(int node, Request request, int silenceMs, long deadlineNs);

  /** The same, for the node that answered last, which has kept the connection. */
  Exchange poll(int node, Request request, int silenceMs, long deadlineNs);

  /** Ends all other requests and connections, and has the rest of this one's answer read. */
  void keepOnly(@Nullable Exchange winner);

  /** The same nodes by connections of their own, for requests beside a download. */
  Nodes beside();

  void close();
}
