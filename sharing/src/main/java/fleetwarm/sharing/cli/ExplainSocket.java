package fleetwarm.sharing.cli;

import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where an instance that has no port of its own answers {@code fleetwarm explain --pid}. */
public final class ExplainSocket {
  /** The number of this file's inode tells one container's process ids from another's. */
  public static final String NAMESPACE = "/proc/self/ns/pid";

  /** That number outside all containers. */
  public static final long HOST = 0xEFFFFFFCL;

  private ExplainSocket() {}

  /** The socket has a folder to itself, which only its user may enter. */
  public static String path(long pid, long namespace) {
    return "/tmp/.fleetwarm-" + pid + (namespace == HOST ? "" : "-" + namespace) + "/explain";
  }

  /** For the one who asks, in the same container. */
  public static UnixDomainSocketAddress of(long pid) {
    return UnixDomainSocketAddress.of(path(pid, namespace()));
  }

  private static long namespace() {
    try {
      return (Long) Files.getAttribute(Path.of(NAMESPACE), "unix:ino");
    } catch (IOException noNamespaces) {
      return HOST;
    }
  }
}
