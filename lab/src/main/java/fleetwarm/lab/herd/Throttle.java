package fleetwarm.lab.herd;

import fleetwarm.client.Address;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Stands for a node's network link: a proxy whose connections take turns at a fixed rate. It loses
 * no packets, and so is kinder than a real link that is full.
 */
final class Throttle {
  private static final int TURN_BYTES = 32 << 10;

  private final Address node;
  private final double nsPerByte;
  private final ServerSocket server = new ServerSocket(0, 4_096, InetAddress.getLoopbackAddress());
  private final AtomicLong freeAtNs = new AtomicLong(System.nanoTime());
  private final AtomicLong bytesSent = new AtomicLong();

  private Throttle(Address node, int megabitsPerSecond) throws IOException {
    this.node = node;
    nsPerByte = 8_000.0 / megabitsPerSecond;
  }

  static Throttle start(Address node, int megabitsPerSecond) throws IOException {
    Throttle throttle = new Throttle(node, megabitsPerSecond);
    startThread(throttle::accept);
    return throttle;
  }

  Address address() {
    return new Address("127.0.0.1", server.getLocalPort());
  }

  /** The bytes that crossed the link since the last call. */
  long takeBytesSent() {
    return bytesSent.getAndSet(0);
  }

  private void accept() {
    try {
      while (true) {
        Socket client = server.accept();
        startThread(() -> serve(client));
      }
    } catch (IOException closed) {
      // The scenario is over.
    }
  }

  private void serve(Socket client) {
    try (client;
        Socket upstream = new Socket()) {
      upstream.setReceiveBufferSize(2 * TURN_BYTES);
      upstream.connect(new InetSocketAddress(node.host(), node.port()));
      upstream.setTcpNoDelay(true);
      client.setTcpNoDelay(true);
      startThread(() -> forwardRequests(client, upstream));
      InputStream in = upstream.getInputStream();
      OutputStream out = client.getOutputStream();
      byte[] turn = new byte[TURN_BYTES];
      for (int count = in.read(turn); count > 0; count = in.read(turn)) {
        awaitTurn(count);
        out.write(turn, 0, count);
      }
    } catch (IOException ended) {
      // Closing both sockets passes the end on.
    }
  }

  private static void forwardRequests(Socket client, Socket upstream) {
    try (upstream) {
      client.getInputStream().transferTo(upstream.getOutputStream());
    } catch (IOException ended) {
      // Closing the socket passes the end on.
    }
  }

  private void awaitTurn(int bytes) {
    long nowNs = System.nanoTime();
    long doneNs = freeAtNs.updateAndGet(free -> Math.max(free, nowNs) + (long) (bytes * nsPerByte));
    bytesSent.addAndGet(bytes);
    while (doneNs > System.nanoTime()) {
      LockSupport.parkNanos(doneNs - System.nanoTime());
    }
  }

  private static void startThread(Runnable body) {
    Thread thread = new Thread(body, "throttle");
    thread.setDaemon(true);
    thread.start();
  }
}
