package fleetwarm.app.serve;

import fleetwarm.app.requests.Handler;
import fleetwarm.app.requests.RequestLoop;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Set;

/**
 * Accepts connections and serves those that are ready, all on the thread that calls {@code run}.
 */
public final class Server implements RequestLoop {
  /** The memory for unfinished requests over all connections. Unsent responses have as much. */
  private static final long MAX_HELD_BYTES = 32 << 20;

  /** How long readiness waits for the boot pack. The promise is 200 ms. */
  private static final long PACK_WAIT_MS = 180;

  private static final int BACKLOG = 4096;
  private static final long SWEEP_MS = 1000;
  private static final long DRAIN_LIMIT_NS = 2_000_000_000L;

  private final Selector selector;
  private final ServerSocketChannel listener;
  private final SelectionKey accepting;
  private final PrintStream log;
  private final ByteBuffer scratch = ByteBuffer.allocate(32 << 10);
  private final Backlog unsent;
  private final BusyClock busy = new BusyClock();
  private final ConnectionLimit limit = new ConnectionLimit();
  private volatile boolean stopping;
  private long heldBytes;
  private long lastSweepNs = System.nanoTime();

  /** Binds the address. Connections wait in the kernel's queue until {@link #run} is called. */
  public Server(InetSocketAddress address, PrintStream log) throws IOException {
    this(address, log, new Backlog(MAX_HELD_BYTES, System.getProperty("java.io.tmpdir")));
  }

  Server(InetSocketAddress address, PrintStream log, Backlog unsent) throws IOException {
    this.unsent = unsent;
    this.log = log;
    selector = Selector.open();
    listener = ServerSocketChannel.open();
    listener.bind(address, BACKLOG);
    accepting = listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
  }

  public InetSocketAddress address() throws IOException {
    return (InetSocketAddress) listener.getLocalAddress();
  }

  @Override
  public void run(Handler handler) throws IOException {
    Endpoints endpoints = new Endpoints(handler, log);
    InetSocketAddress address = address();
    log.println("fleetwarm: serving on " + address.getHostString() + ":" + address.getPort());
    try {
      serveUntilPackIsIn(endpoints, handler);
      while (!stopping) {
        poll(endpoints, handler.work() ? 0 : SWEEP_MS);
      }
      drain(endpoints);
    } finally {
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
      selector.close();
      unsent.close();
    }
  }

  @Override
  public void wake() {
    selector.wakeup();
  }

  @Override
  public void stop() {
    stopping = true;
    wake();
  }

  /** Only the probe for readiness waits. A request that comes all the same is answered at once. */
  private void serveUntilPackIsIn(Endpoints endpoints, Handler handler) throws IOException {
    long startNs = System.nanoTime();
    for (long leftMs = PACK_WAIT_MS;
        leftMs > 0 && !stopping;
        leftMs = PACK_WAIT_MS - (System.nanoTime() - startNs) / 1_000_000) {
      boolean more = handler.work();
      if (!handler.awaitsPack()) {
        break;
      }
      poll(endpoints, more ? 0 : leftMs);
    }
    endpoints.becomeReady();
    for (SelectionKey key : selector.keys()) {
      if (key.isValid() && key.attachment() instanceof Connection client && client.isHeldBack()) {
        serve(client);
      }
    }
  }

  /** Takes no new clients, and answers the requests that have begun to arrive. */
  private void drain(Endpoints endpoints) throws IOException {
    accept(endpoints);
    listener.close();
    poll(endpoints, 0);
    long startNs = System.nanoTime();
    while (anyBusy() && System.nanoTime() - startNs < DRAIN_LIMIT_NS) {
      poll(endpoints, 50);
    }
  }

  private boolean anyBusy() {
    for (SelectionKey key : selector.keys()) {
      if (key.isValid() && key.attachment() instanceof Connection client && client.busy()) {
        return true;
      }
    }
    return false;
  }

  private void poll(Endpoints endpoints, long waitMs) throws IOException {
    long startNs = System.nanoTime();
    if (waitMs == 0) {
      selector.selectNow();
    } else {
      selector.select(waitMs);
    }
    // The sweep judges by this time, after which a client's bytes may have come unseen.
    long polledNs = System.nanoTime();
    busy.polled(startNs, polledNs);
    Set<SelectionKey> ready = selector.selectedKeys();
    for (SelectionKey key : ready) {
      if (key.attachment() instanceof Connection client) {
        client.excuseItsWait();
        serve(client);
      } else {
        accept(endpoints);
      }
    }
    ready.clear();
    if (polledNs - lastSweepNs >= SWEEP_MS * 1_000_000) {
      sweep(polledNs);
    }
  }

  private void serve(Connection client) {
    heldBytes -= client.heldBytes();
    try {
      // Input behind an unsent response cannot be shed, so little is read while memory is short.
      boolean full = heldBytes > MAX_HELD_BYTES;
      client.onReady(full ? scratch.clear().slice(0, Endpoints.SMALL_BYTES) : scratch, !stopping);
      if (full && client.heldBytes() > Endpoints.SMALL_BYTES) {
        client.shed();
      }
    } catch (IOException e) {
      client.close(); // The client has gone.
    }
    heldBytes += client.heldBytes();
  }

  private void accept(Endpoints endpoints) {
    try {
      while (limit.allowsMoreThan(selector.keys().size() - 1)) {
        SocketChannel channel = listener.accept();
        if (channel == null) {
          return;
        }
        SelectionKey key =
            channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
        key.attach(new Connection(key, endpoints, busy, unsent));
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      }
    } catch (IOException e) {
      log.println("fleetwarm: cannot accept a connection: " + e.getMessage());
    }
    accepting.interestOps(0); // Out of connections or descriptors: rest until the next sweep.
  }

  private void sweep(long nowNs) {
    lastSweepNs = nowNs;
    boolean isCrowded =
        unsent.isCrowded()
            || heldBytes > MAX_HELD_BYTES / 2
            || !limit.allowsMoreThan(selector.keys().size() - 1);
    for (SelectionKey key : selector.keys()) {
      // The kernel calls a socket writable only once a third of its buffer is free.
      if (key.attachment() instanceof Connection client && client.hasUnsent()) {
        serve(client);
      }
      if (key.attachment() instanceof Connection client && client.overdue(nowNs, isCrowded)) {
        heldBytes -= client.heldBytes();
        client.close();
      }
    }
    if (accepting.isValid()) {
      accepting.interestOps(SelectionKey.OP_ACCEPT);
    }
  }
}
