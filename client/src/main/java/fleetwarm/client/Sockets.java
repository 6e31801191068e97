package fleetwarm.client;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The system's network. It is reached through {@code java.net}, unless the process has {@link #use
 * put in} another way. Any thread may call it.
 */
public abstract class Sockets {
  private static volatile @Nullable Sockets current;

  /** For an agent, which must leave it to the service to start {@code java.net}. */
  public static void use(Sockets way) {
    current = way;
  }

  static Sockets current() {
    Sockets way = current;
    if (way == null) {
      way = JdkSockets.create();
      current = way;
    }
    return way;
  }

  public abstract Socket tcp() throws IOException;

  public abstract Socket udp() throws IOException;

  /**
   * Asks the system's name service, with no deadline. Returns at least one address, as text.
   *
   * @throws java.net.UnknownHostException if there is none
   */
  public abstract List<String> lookUp(String host) throws IOException;
}
