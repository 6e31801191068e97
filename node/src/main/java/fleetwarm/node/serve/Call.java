package fleetwarm.node.serve;

import fleetwarm.protocol.Answer;
import java.util.List;

/** The way back to a client. Answer once, from any thread. */
public interface Call {
  void answer(Answer answer);

  /** Answers a follower. */
  void send(byte[] position, int reportOneIn, int crowd, List<SharedSegment> segments);
}
