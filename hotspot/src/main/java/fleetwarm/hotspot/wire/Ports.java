package fleetwarm.hotspot.wire;

import fleetwarm.hotspot.machine.Raw;
import java.util.BitSet;

/** Frees the ports of a service that has ended, while its seeder works on. */
public final class Ports {
  // System calls, and their constants.
  private static final int GETSOCKNAME = 51;
  private static final int GETPEERNAME = 52;
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int SO_TYPE = 3;

  private static final int ADDRESS_BYTES = 128;

  private final long address = Raw.allocate(ADDRESS_BYTES + Integer.BYTES);
  private final Silencer silencer = new Silencer();

  private Ports() {}

  /** Call it once, when the service's threads stand still. */
  public static void release() {
    new Ports().closeAll(Proc.descriptors());
  }

  /** Closes all that wait at a port, and the connections that have come in there. */
  private void closeAll(int[] descriptors) {
    BitSet served = new BitSet();
    for (int each : descriptors) {
      int port = portOf(each, GETSOCKNAME);
      boolean listens = port > 0 && silencer.listens(each);
      if (listens) {
        served.set(port);
      }
      // Our own datagrams, to name servers, go through connected sockets.
      if (listens
          || (port > 0
              && silencer.option(each, SO_TYPE) != SystemSocket.STREAM
              && portOf(each, GETPEERNAME) == 0)) {
        silencer.silence(each);
      }
    }
    for (int each : descriptors) {
      if (served.get(portOf(each, GETSOCKNAME))) {
        silencer.silence(each);
      }
    }
    silencer.wakeThreads();
  }

  /** Of one end of a socket, in the network's order of bytes. It is 0 if there is none. */
  private int portOf(int descriptor, int call) {
    Raw.UNSAFE.putInt(address + ADDRESS_BYTES, ADDRESS_BYTES);
    boolean isNamed = Linux.call(call, descriptor, address, address + ADDRESS_BYTES) == 0;
    int family = isNamed ? Raw.u2(address) : 0;
    return family == AF_INET || family == AF_INET6 ? Raw.u2(address + Short.BYTES) : 0;
  }
}
