package fleetwarm.client;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.util.ArrayList;
import java.util.List;

/** The network through {@code java.net}. */
public final class JdkSockets extends Sockets {
  private JdkSockets() {}

  /** Also loads the network's library, which is too slow to be taken for a node's silence. */
  public static Sockets create() {
    var unused = InetAddress.getLoopbackAddress();
    return new JdkSockets();
  }

  @Override
  public Socket tcp() {
    return new Tcp();
  }

  @Override
  public Socket udp() throws IOException {
    return Udp.open();
  }

  @Override
  public List<String> lookUp(String host) throws IOException {
    List<String> literals = new ArrayList<>();
    for (InetAddress address : InetAddress.getAllByName(host)) {
      literals.add(address.getHostAddress());
    }
    return literals;
  }

  private static final class Tcp implements Socket {
    private final java.net.Socket socket = new java.net.Socket(Proxy.NO_PROXY);

    @Override
    public void connect(String literal, int port, int timeoutMs) throws IOException {
      socket.connect(new InetSocketAddress(literal, port), timeoutMs);
      socket.setTcpNoDelay(true);
      socket.setSoLinger(true, 0);
    }

    @Override
    public void write(byte[] bytes) throws IOException {
      socket.getOutputStream().write(bytes);
    }

    @Override
    public int read(byte[] bytes, int offset, int length, int timeoutMs) throws IOException {
      socket.setSoTimeout(timeoutMs);
      return socket.getInputStream().read(bytes, offset, length);
    }

    @Override
    public boolean hasInput() throws IOException {
      return socket.getInputStream().available() > 0;
    }

    @Override
    public void close() {
      try {
        socket.close();
      } catch (IOException alreadyClosed) {
        // Closed is all that was wanted.
      }
    }
  }

  private static final class Udp implements Socket {
    private final DatagramSocket socket;

    private Udp(DatagramSocket socket) {
      this.socket = socket;
    }

    static Socket open() throws IOException {
      return new Udp(new DatagramSocket());
    }

    @Override
    public void connect(String literal, int port, int timeoutMs) throws IOException {
      socket.connect(new InetSocketAddress(literal, port));
    }

    @Override
    public void write(byte[] bytes) throws IOException {
      socket.send(new DatagramPacket(bytes, bytes.length));
    }

    @Override
    public int read(byte[] bytes, int offset, int length, int timeoutMs) throws IOException {
      DatagramPacket packet = new DatagramPacket(bytes, offset, length);
      socket.setSoTimeout(timeoutMs);
      socket.receive(packet);
      return packet.getLength();
    }

    @Override
    public boolean hasInput() {
      return false;
    }

    @Override
    public void close() {
      socket.close();
    }
  }
}
