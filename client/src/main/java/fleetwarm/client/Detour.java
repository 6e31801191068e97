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

  private static final int LOOK_UP_MS = 50;

  private final Link node;
  private final Runnable meanwhile;
  private final Socket socket = Sockets.current().tcp();
  private @Nullable Connection connection;

  Detour(Link node, Runnable meanwhile) throws IOException {
    this.meanwhile = meanwhile;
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
      long headNs = Clock.earlier(Clock.after(HEAD_MS), deadlineNs);
      while (!open.awaitResponse(soon(headNs)) && Clock.msUntil(headNs) > 0) {
        meanwhile.run();
      }
      if (open.readHead(headNs) == Connection.HTTP_OK
          && isWhole(frames, Clock.earlier(Clock.after(SEGMENT_MS), deadlineNs))
          && frames.bodyLeft() == 0) {
        return frames;
      }
    } catch (IOException | MalformedException anyFailure) {
      // Another node is asked, whatever the cause.
    }
    throw new RelayLink.NodeFailed();
  }

  private boolean isWhole(Frames frames, long deadlineNs) throws IOException {
    while (!frames.poll(soon(deadlineNs))) {
      if (Clock.msUntil(deadlineNs) == 0) {
        return false;
      }
      meanwhile.run();
    }
    return true;
  }

  private static long soon(long deadlineNs) {
    return Clock.earlier(Clock.after(LOOK_UP_MS), deadlineNs);
  }

  void close() {
    socket.close();
  }
}
