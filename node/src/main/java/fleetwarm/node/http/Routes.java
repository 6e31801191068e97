package fleetwarm.node.http;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;

import fleetwarm.codec.MalformedException;
import fleetwarm.node.replica.PeerMessage;
import fleetwarm.node.replica.Standing;
import fleetwarm.node.serve.Call;
import fleetwarm.node.serve.Service;
import fleetwarm.node.serve.SharedSegment;
import fleetwarm.node.serve.Workshop;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Incoming;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.SealException;
import fleetwarm.protocol.SealedSegment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpRequest;
import java.util.ArrayList;
import java.util.List;

/** Opens each request, and takes it to the service or the replica. */
final class Routes {
  private static final Answer TOO_MUCH_TO_SEND =
      new Answer.Refused(Answer.Reason.BUSY, "too many large answers are waiting to be read");

  private final Service service;
  private final Workshop shop;
  private final Metrics metrics;
  private final PeerFrames peerFrames;

  Routes(Service service, Workshop shop, Metrics metrics) {
    this.service = service;
    this.shop = shop;
    this.metrics = metrics;
    peerFrames = new PeerFrames(shop.sealer());
  }

  void route(HttpRequest head, byte[] body, Responder responder) {
    String method = head.method().name();
    int query = head.uri().indexOf('?');
    String path = query < 0 ? head.uri() : head.uri().substring(0, query);
    try {
      switch ((method.equals("HEAD") ? "GET" : method) + " " + path) {
        case "POST " + Request.PATH -> serveClient(new Incoming(shop.sealer(), body), responder);
        case "POST " + PeerFrames.PATH -> servePeer(body, responder);
        case "GET /live" -> responder.text(OK, "live\n");
        case "GET /ready" -> tellReadiness(responder);
        case "GET /metrics" ->
            service.status(status -> responder.text(OK, metrics.text(status, service.packBytes())));
        default -> responder.text(NOT_FOUND, "try GET /live, /ready or /metrics\n");
      }
    } catch (SealException e) {
      countRefusal();
      responder.text(UNAUTHORIZED, e.getMessage() + "\n");
    } catch (MalformedException e) {
      countRefusal();
      responder.text(BAD_REQUEST, e.getMessage() + "\n");
    }
  }

  void countRefusal() {
    metrics.badRequests.increment();
  }

  /** A node without its packs already serves, but cannot yet boot an instance in time. */
  private void tellReadiness(Responder responder) {
    Standing standing = service.standing();
    if (standing == Standing.READY && !service.isWarm()) {
      responder.text(SERVICE_UNAVAILABLE, "building packs\n");
    } else {
      responder.text(
          standing == Standing.READY ? OK : SERVICE_UNAVAILABLE, standing.words() + "\n");
    }
  }

  private void servePeer(byte[] frame, Responder responder) {
    PeerMessage request = peerFrames.openRequest(frame);
    shop.replica()
        .withReplica(
            replica -> {
              PeerMessage reply = replica.answer(request);
              if (reply == null) {
                responder.text(SERVICE_UNAVAILABLE, "starting\n");
              } else {
                responder.frames(() -> List.of(wrap(peerFrames.sealReply(frame, reply))));
              }
            });
  }

  private void serveClient(Incoming incoming, Responder responder) {
    Metrics.Timer timer = metrics.start(incoming.request());
    service.handle(
        incoming.request(),
        new Call() {
          @Override
          public void answer(Answer meant) {
            boolean fits = !(meant instanceof Answer.Found found) || responder.reserve(size(found));
            Answer answer = fits ? meant : TOO_MUCH_TO_SEND;
            timer.stop(answer instanceof Answer.Refused refused ? refused.reason() : null);
            responder.frames(() -> List.of(wrap(incoming.answer(answer))));
          }

          @Override
          public void send(
              byte[] position, int reportOneIn, int crowd, List<SharedSegment> segments) {
            timer.stop(null);
            List<SealedSegment> sealed = segments.stream().map(SharedSegment::sealed).toList();
            responder.frames(
                () -> share(incoming.answer(position, reportOneIn, crowd, sealed), segments));
          }
        });
  }

  private static int size(Answer.Found found) {
    return found.entries().stream().mapToInt(entry -> entry.encoded().length).sum()
        + found.chunks().stream().mapToInt(chunk -> chunk.bytes().length).sum();
  }

  /** The first frame is this client's own; the others are the same for all. */
  private List<ByteBuf> share(List<byte[]> frames, List<SharedSegment> segments) {
    List<ByteBuf> pieces = new ArrayList<>(List.of(wrap(frames.get(0))));
    for (int i = 0; i < segments.size(); i++) {
      byte[] frame = frames.get(i + 1);
      pieces.add(Unpooled.wrappedBuffer(segments.get(i).copyOf(frame)));
      metrics.followBytes.add(frame.length);
    }
    return pieces;
  }

  private static ByteBuf wrap(byte[] frame) {
    return Unpooled.wrappedBuffer(frame);
  }
}
