package fleetwarm.hotspot.wire;

import fleetwarm.client.Socket;
import fleetwarm.hotspot.machine.Raw;
import java.io.IOException;

/** Takes connections. One thread accepts them, and any may close it. */
public final class Listener {
  private static final int AF_INET6 = 10;
  private static final int SO_REUSEADDR = 2;
  private static final int IPPROTO_IPV6 = 41;
  private static final int IPV6_V6ONLY = 26;
  private static final int BACKLOG = 16;

  private final Descriptor socket;

  private Listener(byte[] address) throws IOException {
    this(Descriptor.open(SocketAddresses.family(address), SystemSocket.STREAM), address);
  }

  private Listener(Descriptor socket, byte[] address) throws IOException {
    this.socket = socket;
    try {
      socket.setOption(SystemSocket.SOL_SOCKET, SO_REUSEADDR, 1, Integer.BYTES);
      if (SocketAddresses.family(address) == AF_INET6) {
        socket.setOption(IPPROTO_IPV6, IPV6_V6ONLY, 0, Integer.BYTES);
      }
      Raw.write(socket.buffer, address, 0, address.length);
      Linux.check(Linux.call(Linux.BIND, socket.number, socket.buffer, address.length));
      Linux.check(Linux.call(Linux.LISTEN, socket.number, BACKLOG, 0));
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /**
   * For TCP. {@code literal} is an IPv4 or IPv6 address as text. As in the JDK, {@code 0.0.0.0}
   * means every address of both kinds, unless the kernel has no IPv6.
   */
  public static Listener at(String literal, int port) throws IOException {
    if (literal.equals("0.0.0.0")) {
      byte[] any = SocketAddresses.of("::", port);
      long both = Linux.call(Linux.SOCKET, AF_INET6, SystemSocket.STREAM | Descriptor.FLAGS, 0);
      if (both >= 0) {
        return new Listener(Descriptor.of(both), any);
      }
    }
    return new Listener(SocketAddresses.of(literal, port));
  }

  /** Makes a Unix socket in a new folder, which only this process's user may enter. */
  public static Listener inNewFolder(String path) throws IOException {
    Linux.makePrivateFolder(path.substring(0, path.lastIndexOf('/')));
    return new Listener(SocketAddresses.ofFile(path));
  }

  /** Waits for a connection. Throws once the listener is closed. */
  public Socket accept() throws IOException {
    socket.enter();
    try {
      while (true) {
        long accepted = Linux.call(Linux.ACCEPT4, socket.number, 0, 0, Descriptor.FLAGS, 0);
        if (accepted != -Linux.EAGAIN && accepted != -Linux.ECONNABORTED) {
          return new SystemSocket(Descriptor.of(Linux.check(accepted)));
        }
        socket.await(Descriptor.READABLE, 0, Descriptor.FOREVER);
      }
    } finally {
      socket.leave();
    }
  }

  public void close() {
    socket.close();
  }
}
