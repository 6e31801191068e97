package fleetwarm.hotspot.wire;

import fleetwarm.client.Socket;
import fleetwarm.client.Sockets;
import java.io.IOException;
import java.util.List;

/** The network through system calls and the C library. */
public final class SystemSockets extends Sockets {
  @Override
  public Socket tcp() {
    return new SystemSocket(SystemSocket.STREAM);
  }

  @Override
  public Socket udp() {
    return new SystemSocket(SystemSocket.DATAGRAM);
  }

  @Override
  public List<String> lookUp(String host) throws IOException {
    return SocketAddresses.lookUp(host);
  }
}
