package fleetwarm.node.http;

import fleetwarm.protocol.Sealer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;

/**
 * Bounds the connections as they are accepted. In the last few places each new one displaces the
 * oldest that has shown no key, so idle callers without one keep out neither instances nor peers.
 *
 * <p>Clients may stay in all places but a <em>reserve</em>. There they get one answer and are
 * closed, so no number of followers keeps out peers, commands, publishes or starts.
 */
final class Admission extends ChannelInboundHandlerAdapter {
  private static final long LOG_INTERVAL_NS = 60_000_000_000L;

  /** Netty accepts so many at a time. The next ones wait until the displaced are closed. */
  private static final int SPARE_PLACES = 16;

  /** An eighth of a small limit would hardly be more than the spare places. */
  private static final int LEAST_RESERVE = 3 * SPARE_PLACES;

  private final int limit;
  private final int reserve;
  private final AtomicInteger open;
  private final Logger log;
  private final Set<Channel> strangers = new LinkedHashSet<>();

  /** The connections of clients that stay open between requests. */
  private final Set<Channel> kept = new HashSet<>();

  /** Those in the reserve that have brought a poll, which may fill a third of it. */
  private final Set<Channel> polling = new HashSet<>();

  /** The nonce of the frame by which each open connection has shown a key. */
  private final Map<Channel, ByteBuffer> proofs = new HashMap<>();

  private final Set<ByteBuffer> usedProofs = new HashSet<>();

  /** Displaced connections that are still open. Only the listener's thread touches it. */
  private int closing;

  private long loggedNs = System.nanoTime() - LOG_INTERVAL_NS;

  Admission(int limit, AtomicInteger open, Logger log) {
    this.limit = limit;
    reserve = Math.max(limit / 8, LEAST_RESERVE);
    this.open = open;
    this.log = log;
  }

  /** It stands in the listener's pipeline, so what it reads are connections. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel socket = (Channel) accepted;
    if (open.get() >= limit - reserve) {
      warn();
    }
    if (open.get() >= limit - SPARE_PLACES) {
      closeOldestStranger(context.channel());
    }
    if (open.get() - closing >= limit) {
      socket.unsafe().closeForcibly(); // It has no event loop yet that could close it.
      return;
    }
    open.incrementAndGet();
    synchronized (this) {
      strangers.add(socket); // Here, since a busy event loop would make it seem young.
    }
    context.fireChannelRead(socket);
  }

  /** Call once the connection is on its event loop. */
  void register(Channel socket) {
    var unused =
        socket
            .closeFuture()
            .addListener(
                closed -> {
                  forget(socket);
                  open.decrementAndGet();
                });
  }

  /**
   * Call when the connection has brought a frame under a key. Returns whether that counts: anybody
   * can record a frame, so each speaks for one connection at a time.
   */
  synchronized boolean spare(Channel socket, byte[] frame) {
    ByteBuffer proof = ByteBuffer.wrap(Sealer.nonce(frame));
    if (!strangers.contains(socket) || !usedProofs.add(proof)) {
      return false;
    }
    strangers.remove(socket);
    proofs.put(socket, proof);
    return true;
  }

  /** Lets a client's connection stay, unless only the reserve is left. */
  synchronized boolean tryKeep(Channel socket) {
    return take(kept, limit - reserve, socket);
  }

  /** Lets a connection that cannot stay wait for the answer to one poll, if there is room. */
  synchronized boolean tryPoll(Channel socket) {
    return take(polling, reserve / 3, socket);
  }

  /** A socket that is closed has been forgotten already, and would never give its place back. */
  private static boolean take(Set<Channel> places, int most, Channel socket) {
    return places.size() < most && socket.isOpen() && places.add(socket);
  }

  private synchronized void forget(Channel socket) {
    kept.remove(socket);
    polling.remove(socket);
    strangers.remove(socket);
    usedProofs.remove(proofs.remove(socket));
  }

  private synchronized void closeOldestStranger(Channel listener) {
    Iterator<Channel> oldestFirst = strangers.iterator();
    if (oldestFirst.hasNext()) {
      Channel oldest = oldestFirst.next();
      oldestFirst.remove();
      closing++;
      listener.config().setAutoRead(false);
      var unused =
          oldest
              .close()
              .addListener(closed -> listener.eventLoop().execute(() -> acceptAgain(listener)));
    }
  }

  private void acceptAgain(Channel listener) {
    listener.config().setAutoRead(--closing == 0);
  }

  private void warn() {
    if (System.nanoTime() - loggedNs >= LOG_INTERVAL_NS) {
      loggedNs = System.nanoTime();
      log.warn("near its limit of {} connections, which depends on ulimit -n", limit);
    }
  }
}
