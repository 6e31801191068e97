package fleetwarm.node.http;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;

import fleetwarm.codec.MalformedException;
import fleetwarm.node.disk.Waits;
import fleetwarm.node.replica.PeerMessage;
import fleetwarm.node.replica.Standing;
import fleetwarm.node.serve.Service;
import fleetwarm.node.serve.ServingContext;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Incoming;
import fleetwarm.protocol.Relaying;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.SealException;
import fleetwarm.protocol.Sender;
import io.netty.handler.codec.http.HttpRequest;
import java.util.function.Supplier;

/** Opens each request, and takes it to the service or the replica. */
final class Routes {
  private static final Answer TOO_OLD =
      new Answer.Refused(
          Answer.Reason.INVALID, "this client's release is too old for the nodes; upgrade it");

  private static final Answer OUT_OF_SCOPE =
      new Answer.Refused(
          Answer.Reason.INVALID, "the build and the key are not of the same service");

  final Supplier<Sender> sender;

  private final Service service;
  private final ServingContext context;
  private final Metrics metrics;
  private final PeerFrames peerFrames;

  Routes(Service service, ServingContext context, Metrics metrics, Supplier<Sender> sender) {
    this.sender = sender;
    this.service = service;
    this.context = context;
    this.metrics = metrics;
    peerFrames = new PeerFrames(context.sealer());
  }

  void route(HttpRequest head, byte[] body, Responder responder) {
    String method = head.method().name();
    int query = head.uri().indexOf('?');
    String path = query < 0 ? head.uri() : head.uri().substring(0, query);
    boolean isRelayed = head.uri().endsWith(Relaying.QUERY);
    try {
      if (method.equals("GET") && path.startsWith(Relaying.PATH)) {
        serveRelay(Relaying.nonce(path.substring(Relaying.PATH.length())), responder);
        return;
      }
      switch ((method.equals("HEAD") ? "GET" : method) + " " + path) {
        case "POST " + Request.PATH -> serveClient(body, isRelayed, responder);
        case "POST " + PeerFrames.PATH -> servePeer(body, responder);
        case "POST " + PlainStarts.PATH -> {
          metrics.plainStarts.count(head.uri());
          responder.text(OK, "counted\n");
        }
        case "GET /live" -> responder.text(OK, "live\n");
        case "GET " + Roster.PATH ->
            responder.text(OK, String.join("\n", sender.get().roster().names()) + "\n");
        case "GET /ready" -> tellReadiness(responder);
        case "GET /metrics" -> tellMetrics(responder);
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

  Waits diskWaits() {
    return service.diskWaits();
  }

  void countRefusal() {
    metrics.badRequests.inc();
  }

  private void tellMetrics(Responder responder) {
    if (!responder.tryWait(/* isPoll= */ false)) {
      tellRefusal(ClientReply.TOO_MANY_WAITING, responder);
      return;
    }
    service.scrape(
        metrics::text,
        responder::isAbandoned,
        text -> responder.text(OK, text),
        refusal -> tellRefusal(refusal, responder));
  }

  private static void tellRefusal(Answer.Refused refusal, Responder responder) {
    responder.nameDelay();
    responder.text(SERVICE_UNAVAILABLE, refusal.message() + "\n");
  }

  /** A node without its packs already serves, but cannot yet boot an instance in time. */
  private void tellReadiness(Responder responder) {
    Standing standing = service.standing();
    if (standing.isReady() && !service.isWarm()) {
      responder.text(SERVICE_UNAVAILABLE, "building packs\n");
    } else if (standing.isReady() && service.turnsFollowersAway()) {
      responder.text(SERVICE_UNAVAILABLE, "no room for packs\n");
    } else {
      responder.text(standing.isReady() ? OK : SERVICE_UNAVAILABLE, standing.words() + "\n");
    }
  }

  private void servePeer(byte[] frame, Responder responder) {
    PeerMessage request = peerFrames.openRequest(frame);
    responder.noteKey(frame);
    context
        .replica()
        .withReplica(
            replica -> {
              PeerMessage reply = replica.answer(request);
              if (reply == null) {
                responder.text(SERVICE_UNAVAILABLE, "starting\n");
              } else {
                responder.frames(() -> peerFrames.sealReply(frame, reply), null);
              }
            });
  }

  /** It needs no key: the frame is sealed, and only an answer under a key names it. */
  private void serveRelay(byte[] nonce, Responder responder) {
    service.findSegment(
        nonce,
        responder::isAbandoned,
        found -> {
          if (found.isEmpty()) {
            responder.text(NOT_FOUND, "this node has no such segment\n");
          } else {
            metrics.followBytes.inc(found.get().length());
            responder.frames(() -> new byte[0], found.get());
          }
        },
        refusal -> tellRefusal(refusal, responder));
  }

  private void serveClient(byte[] body, boolean isRelayed, Responder responder) {
    Incoming incoming = new Incoming(context.sealer(), body).answeredBy(sender);
    responder.noteKey(body);
    ClientReply reply = new ClientReply(incoming, isRelayed, responder, metrics);
    if (incoming.isTooOld()) {
      reply.answer(TOO_OLD);
    } else if (incoming.isInScope()) {
      reply.ask(service);
    } else {
      reply.answer(OUT_OF_SCOPE);
    }
  }
}
