package fleetwarm.sharing.cli;

import java.net.UnixDomainSocketAddress;

/** Where an instance that has no port of its own answers {@code fleetwarm explain --pid}. */
public final class ExplainSocket {
  private ExplainSocket() {}

  /** The socket has a folder to itself, which only its user may enter. */
  public static String path(long pid) {
    return "/tmp/.fleetwarm-" + pid + "/explain";
  }

  /** For the one who asks. */
  public static UnixDomainSocketAddress of(long pid) {
    return UnixDomainSocketAddress.of(path(pid));
  }
}
