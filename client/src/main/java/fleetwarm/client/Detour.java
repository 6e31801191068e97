package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Relaying;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads single segments from the node that named them, while a relay pauses or lags. It belongs to
 * the follower's thread, but any may close it.
 */
final class Detour {
  /** As long as a download in a herd waits for a node that stalls. */
  private static final int HEAD_MS = 400;

  private static final int SEGMENT_MS = 1_000;

  private final Link node;
  private final Socket socket = Sockets.current().tcp();
  private @Nullable Connection connection;

  Detour(Link node) throws IOException {
    this.node = node;
  }

  /** Returns the response that holds the segment, once its frame is whole. */
  Frames fetch(byte[] nonce) throws RelayLink.NodeFailed {
    return fetch(nonce, Clock.after(2 * HEAD_MS + SEGMENT_MS));
  }

  /** The same, within a deadline. After a failure the detour is of no more use. */
  Frames fetch(byte[] nonce, long deadlineNs) throws RelayLink.NodeFailed {
    try {
      Connection open = connection;
      if (open == null) {
        socket.connect(
            node.target, node.address.port(), Math.min(HEAD_MS, Clock.msUntil(deadlineNs) + 1));
        connection = open = new Connection(socket);
      }
      open.get(node.address, Relaying.PATH + Relaying.hex(nonce), "Accept: */*");
      Frames frames = new Frames(open);
      if (open.readHead(Clock.earlier(Clock.after(HEAD_MS), deadlineNs)) == Connection.HTTP_OK
          && frames.poll(Clock.earlier(Clock.after(SEGMENT_MS), deadlineNs))
          && frames.bodyLeft() == 0) {
        return frames;
      }
    } catch (IOException | MalformedException anyFailure) {
      // Another node is asked, whatever the cause.
    }
    throw new RelayLink.NodeFailed();
  }

  void close() {
    socket.close();
  }
}
