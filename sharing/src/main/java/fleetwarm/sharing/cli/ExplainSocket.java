package fleetwarm.sharing.cli;

import java.net.UnixDomainSocketAddress;

/** Where an instance that has no port of its own answers {@code fleetwarm explain --pid}. */
public final class ExplainSocket {
  private ExplainSocket() {}

  /** The socket has a folder to itself, which only its user may enter. */
  public static UnixDomainSocketAddress of(long pid) {
    return UnixDomainSocketAddress.of("/tmp/.fleetwarm-" + pid + "/explain");
  }
}
