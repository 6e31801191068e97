package fleetwarm.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.function.Supplier;

/** Ends one exchange. Send one answer, from any thread. */
interface Responder {
  /** Before a large answer: takes memory for it until it is written, or returns false. */
  boolean reserve(int bytes);

  void text(HttpResponseStatus status, String text);

  /** Sends status 200 with a body that is made on the event loop, to spare the caller's thread. */
  void frames(Supplier<List<ByteBuf>> frames);
}
