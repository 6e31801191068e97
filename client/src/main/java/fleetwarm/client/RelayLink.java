package fleetwarm.client;

import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Relaying;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the segments that a node has named from a relay, for as long as that is no loss. It times
 * only the waiting for bytes. It belongs to the follower's thread, but any may close it.
 */
final class RelayLink {
  /** What a relay may cost an answer, beyond the time that its bytes would take at 1 Gbit/s. */
  private static final long ALLOWANCE_NS = 100_000_000;

  private static final long NS_PER_BYTE = 8;

  /** The time in which a relay says that it waits for the node is not its own, up to so much. */
  private static final long NODE_ALLOWANCE_NS = 1_000_000_000;

  private static final long NODE_NS_PER_BYTE = 500;

  private static final int SHUN_MS = 60_000;

  private final Address address;
  private final Route route;
  private volatile @Nullable Socket socket;
  private volatile @Nullable String target;
  private volatile boolean isLookingUp;
  private @Nullable Connection connection;
  private long shunnedUntilNs = System.nanoTime();
  private long leftNs;
  private long nodeLeftNs;

  RelayLink(Address address, Resolver resolver) {
    this.address = address;
    route = new Route(resolver, address.host());
    target = Resolver.isLiteral(address.host()) ? address.host() : null;
  }

  /** A name is looked up on another thread, since that can hang. This waits briefly for it. */
  synchronized boolean isUsable() {
    if (Clock.msUntil(shunnedUntilNs) > 0) {
      return false;
    }
    if (target == null && !isLookingUp) {
      isLookingUp = true;
      Threads.start("relay", new Lookup());
      Threads.await(this, ALLOWANCE_NS / 2 / 1_000_000);
    }
    return target != null;
  }

  /** Call before the first segment of each answer. */
  void begin() {
    leftNs = ALLOWANCE_NS;
    nodeLeftNs = NODE_ALLOWANCE_NS;
  }

  /** Returns the response that holds one of the segments, once its frame is whole. */
  Frames fetch(Address node, List<byte[]> nonces, int index) throws IOException {
    Connection open = connection != null ? connection : connect();
    StringBuilder headers = new StringBuilder(Relaying.NODE_HEADER).append(": ").append(node);
    headers.append("\r\n").append(Relaying.NEXT_HEADER).append(": ");
    for (int i = index + 1; i < Math.min(nonces.size(), index + 1 + Relaying.MOST_NEXT); i++) {
      headers.append(Relaying.hex(nonces.get(i))).append(',');
    }
    open.get(address, Relaying.PATH + Relaying.hex(nonces.get(index)), headers.toString());
    long startNs = System.nanoTime();
    long status = open.readHead(startNs + leftNs);
    for (; status == Heartbeat.HTTP_STATUS; status = open.readHead(startNs + leftNs)) {
      nodeLeftNs -= Math.min(System.nanoTime() - startNs, leftNs);
      startNs = System.nanoTime();
      if (nodeLeftNs <= 0) {
        throw new IOException("its download from the node is too slow");
      }
    }
    if (status != Connection.HTTP_OK) {
      throw new IOException("it answers with HTTP status " + status);
    }
    long bytes = open.bodyLeft();
    Frames frames = new Frames(open);
    if (!frames.poll(startNs + leftNs) || frames.bodyLeft() != 0) {
      throw Frames.timeout();
    }
    charge(startNs, NS_PER_BYTE * bytes);
    nodeLeftNs = Math.min(NODE_ALLOWANCE_NS, nodeLeftNs + NODE_NS_PER_BYTE * bytes);
    return frames;
  }

  private Connection connect() throws IOException {
    Socket fresh = Sockets.current().tcp();
    socket = fresh;
    long startNs = System.nanoTime();
    fresh.connect(String.valueOf(target), address.port(), (int) (leftNs / 1_000_000) + 1);
    charge(startNs, 0);
    connection = new Connection(fresh);
    return connection;
  }

  /** Nothing is saved up, so a relay that hangs late costs no more than one that hangs at once. */
  private void charge(long startNs, long earnedNs) {
    leftNs = Math.min(ALLOWANCE_NS, Math.max(0, leftNs - (System.nanoTime() - startNs)) + earnedNs);
  }

  /** Leaves the relay alone for a while. Returns what happened, in words for the user. */
  String shun(Exception cause) {
    shunnedUntilNs = Clock.after(SHUN_MS);
    if (!Resolver.isLiteral(address.host())) {
      route.failed(String.valueOf(target));
      target = null;
    }
    return "reading from the nodes, as the relay " + address + " failed: " + Route.describe(cause);
  }

  /** Call after the last segment of each answer. */
  void end() {
    close();
    connection = null;
  }

  void close() {
    Socket open = socket;
    if (open != null) {
      open.close();
    }
  }

  private final class Lookup implements Runnable {
    @Override
    public void run() {
      String found = null;
      try {
        found = route.next(List.of());
      } catch (IOException unknown) {
        // The nodes are asked meanwhile.
      }
      synchronized (RelayLink.this) {
        target = found;
        shunnedUntilNs = Clock.after(found == null ? SHUN_MS : 0);
        isLookingUp = false;
        RelayLink.this.notifyAll();
      }
    }
  }
}
