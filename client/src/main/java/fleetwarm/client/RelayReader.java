package fleetwarm.client;

import fleetwarm.client.Exchange.Stage;
import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Relaying;
import fleetwarm.protocol.SealException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has nodes only name their segments while the {@link RelayLink} is usable, and reads those from
 * it. It belongs to the follower's thread, but any may close it.
 */
final class RelayReader {
  private final RelayLink relay;
  private final Inbox inbox;
  private final Meters meters;
  private @Nullable SocketExchange reading;
  private @Nullable Link lastAnswered;
  private boolean isBooting;
  private int nodes;
  private int nodesFailed;
  private volatile boolean closed;

  RelayReader(Address address, Network network, Inbox inbox, Runnable meanwhile) {
    relay = new RelayLink(address, network.resolver, meanwhile);
    this.inbox = inbox;
    meters = network.meters;
  }

  void close() {
    closed = true;
    relay.close();
  }

  /** Call it before each request. Returns the order in which to ask the nodes, if there is one. */
  @Nullable List<Integer> prepare(List<Link> links, Following following) {
    relay.end();
    reading = null;
    nodes = links.size();
    isBooting = following.isBooting();
    boolean isFree = isBooting && following.server() < 0;
    List<Integer> advice = isFree && relay.isUsable() ? takeAdvice(links) : null;
    String query = relay.isUsable() ? Relaying.QUERY : "";
    for (Link link : links) {
      link.query = query;
    }
    warn(relay.takeLookupProblem());
    return advice;
  }

  private @Nullable List<Integer> takeAdvice(List<Link> links) {
    try {
      List<Link> order = relay.order(links);
      if (order == null) {
        return null;
      }
      // The relay may not know yet that a node has failed this instance.
      if (lastAnswered != null && order.remove(lastAnswered)) {
        order.add(lastAnswered);
      }
      List<Integer> advice = new ArrayList<>();
      for (Link link : order) {
        advice.add(link.index);
      }
      return advice;
    } catch (IOException | MalformedException e) {
      leave(e);
      return null;
    } finally {
      relay.end();
    }
  }

  /** Moves the exchange on by a segment. Returns false if the node itself is to be read. */
  boolean read(SocketExchange exchange) {
    lastAnswered = exchange.call.link;
    if (!(exchange.head instanceof Answer.Segments head)) {
      return false;
    }
    boolean isHerd = head.crowd() >= Following.HERD;
    if (!exchange.equals(reading)) {
      if (exchange.bodyLeft > 0 || !exchange.call.link.query.equals(Relaying.QUERY)) {
        if (isBooting && isHerd && relay.returnsForAHerd()) {
          warn("trying the relay again, as many instances are starting");
          exchange.stage = Stage.ASK_AGAIN;
        }
        return exchange.stage == Stage.ASK_AGAIN;
      }
      reading = exchange;
      exchange.call.release();
      relay.begin(isHerd, meters.roundTripNs());
    }
    fetch(exchange);
    return true;
  }

  private void fetch(SocketExchange exchange) {
    List<byte[]> nonces = exchange.noncesLeft();
    try {
      Frames frames = relay.fetch(exchange.call.link, nonces);
      try {
        exchange.open(frames);
      } catch (MalformedException | SealException e) {
        relay.reportDamaged(nonces.get(0));
        throw e;
      }
      if (nonces.size() > 1) {
        return;
      } else if (relay.isPaused()) {
        leave(Frames.timeout());
      }
      nodesFailed = 0;
    } catch (IOException | MalformedException | SealException e) {
      boolean isNodesFault = e instanceof RelayLink.NodeFailed && ++nodesFailed < nodes;
      exchange.stage = isNodesFault ? Stage.ASK_NEXT : Stage.ASK_AGAIN;
      if (!isNodesFault) {
        leave(e);
      }
    }
    relay.end();
  }

  private void leave(Exception cause) {
    nodesFailed = 0;
    warn(relay.shun(cause));
  }

  private void warn(String words) {
    if (!words.isEmpty() && !closed) {
      inbox.warn(words);
    }
  }
}
