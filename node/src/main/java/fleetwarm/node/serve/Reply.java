package fleetwarm.node.serve;

import fleetwarm.node.store.BuildId;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Scope;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** The way back to a client. End it once, from any thread, by {@link #answer} or {@link #send}. */
public interface Reply {

  /** The builds that the client's key reaches. Its request is about no other. */
  Scope scope();

  /** How long the request took to arrive. Ask as it is handed over, on that thread. */
  default long uploadMs() {
    return 0;
  }

  /** Whether the client has a key that cannot publish. */
  boolean isReader();

  /** A random number that is the same in all requests of a client, to whichever node. */
  long caller();

  /** Whether the client has hung up. The reply must be ended all the same. */
  boolean isAbandoned();

  /** Counts the client's connection once in {@code open}, until it closes or counts elsewhere. */
  void countIn(AtomicInteger open);

  /** Maps the client's connection to a value, until it closes or is listed elsewhere. */
  <T> void listIn(Map<Object, T> open, T value);

  /** Tells a follower, before the end, that its poll is still being held. */
  void heartbeat();

  void answer(Answer answer);

  /** Answers a follower with segments, and releases the stretch once it has gone out. */
  void send(Answer.Segments head, Stretch stretch);

  /** The same, for segments of an epoch that may have ended since they were chosen. */
  default void sendOf(BuildId build, Answer.Segments head, Stretch stretch) {
    send(head, stretch);
  }
}
