package fleetwarm.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.function.Supplier;

/** Ends one exchange. Call one method once, from any thread. */
interface Responder {
  void text(HttpResponseStatus status, String text);

  /** Sends status 200 with a body that is made on the event loop, to spare the caller's thread. */
  void frames(Supplier<List<ByteBuf>> frames);
}
