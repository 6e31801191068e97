package fleetwarm.node.http;

import fleetwarm.node.serve.Stretch;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Ends one exchange. Send one answer, from any thread. */
interface Responder {
  /** Notes, on the event loop, that the request's frame has opened under a key. */
  void noteKey(byte[] frame);

  /**
   * On the event loop: gives a client's connection a lasting place. If it returns false, the node
   * is full, and closes the connection after this answer.
   */
  boolean tryKeep();

  /** After that has failed: whether there is room for a poll that is answered promptly. */
  boolean tryPoll();

  /** On the event loop: counts the request as unanswered, or returns false if too many are. */
  boolean tryWait(boolean isPoll);

  /** Before a refusal: has it say how long the caller should leave this node alone. */
  void nameDelay();

  /** Before a large answer: takes memory for it until it is written, or returns false. */
  boolean reserve(int bytes);

  void text(HttpResponseStatus status, String text);

  /**
   * Sends status 200 with a frame that is made on the event loop, to spare the caller's thread, and
   * then the stretch, if any.
   */
  void frames(Supplier<byte[]> first, @Nullable Stretch rest);

  /** On the event loop: whether the caller of the present request may be sent heartbeats. */
  boolean takesHeartbeats();

  /** Tells the caller, before the answer, that there is nothing new. */
  void heartbeat();

  boolean isAbandoned();

  /** See {@link fleetwarm.node.serve.Reply#uploadMs}. */
  long uploadMs();

  /** See {@link fleetwarm.node.serve.Reply#countIn}. */
  void countIn(AtomicInteger open);

  /** See {@link fleetwarm.node.serve.Reply#listIn}. */
  <T> void listIn(Map<Object, T> open, T value);
}
