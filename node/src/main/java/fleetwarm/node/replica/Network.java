package fleetwarm.node.replica;

import java.util.function.Consumer;

/** How a replica reaches its peers. It may lose or delay anything. */
public interface Network {
  /**
   * Sends a request, and later runs at most one of the two callbacks, on the replica thread. A
   * reply must be the reply to this very request. A new call to a member abandons the last one.
   */
  void call(int member, PeerMessage request, Consumer<PeerMessage> onReply, Runnable onFailure);
}
