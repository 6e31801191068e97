package fleetwarm.node.http;

import fleetwarm.codec.MalformedException;
import fleetwarm.node.serve.Reply;
import fleetwarm.node.serve.Service;
import fleetwarm.node.serve.Stretch;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Incoming;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Sealer;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** Seals and counts the answer to one request of a client, if there is memory for it. */
final class ClientReply implements Reply {
  private static final Answer TOO_MUCH_TO_SEND =
      new Answer.Refused(Answer.Reason.BUSY, "too many large answers are waiting to be read");

  static final Answer.Refused TOO_MANY_WAITING =
      new Answer.Refused(Answer.Reason.BUSY, "too many requests are waiting");
  private static final Answer TOO_MANY_FOLLOWERS =
      new Answer.Refused(Answer.Reason.BUSY, "too many instances follow at this node");

  /** A list of so many nonces disappears in the socket's buffer. */
  private static final int FEW_SEGMENTS = 1_024;

  /** Less is not worth the way through a relay. */
  private static final long RELAYED_BYTES = 32 << 10;

  private final Incoming incoming;
  private final boolean isRelayed;
  private final Responder responder;
  private final boolean isKept;
  private final Metrics metrics;
  private final Metrics.Timer timer;

  ClientReply(Incoming incoming, boolean isRelayed, Responder responder, Metrics metrics) {
    this.isRelayed = isRelayed;
    this.incoming = incoming;
    this.responder = responder;
    isKept = responder.tryKeep();
    this.metrics = metrics;
    timer = metrics.start(incoming.request());
  }

  /** Has the service answer. A full node holds no poll, and refuses those that are too many. */
  void ask(Service service) {
    boolean isPoll =
        incoming.request() instanceof Request.Follow any
            && (any.cursor().position().length > 0 || Heartbeat.mostFor(any) > 0);
    if (!responder.tryWait(isPoll)) {
      answer(TOO_MANY_WAITING);
    } else if (!(incoming.request() instanceof Request.Follow follow)) {
      service.handle(incoming.request(), this);
    } else if (isKept) {
      service.handle(
          responder.takesHeartbeats() ? follow : follow.within(Limits.FOLLOW_WAIT_MS), this);
    } else if (!isPoll || responder.tryPoll()) {
      service.handle(follow.within(0), this);
    } else {
      answer(TOO_MANY_FOLLOWERS);
    }
  }

  @Override
  public Scope scope() {
    return incoming.scope();
  }

  @Override
  public long uploadMs() {
    return responder.uploadMs();
  }

  @Override
  public boolean isReader() {
    return incoming.isReader();
  }

  @Override
  public long caller() {
    return incoming.caller();
  }

  @Override
  public boolean isAbandoned() {
    return responder.isAbandoned();
  }

  @Override
  public void countIn(AtomicInteger open) {
    responder.countIn(open);
  }

  @Override
  public <T> void listIn(Map<Object, T> open, T value) {
    responder.listIn(open, value);
  }

  @Override
  public void heartbeat() {
    responder.heartbeat();
  }

  @Override
  public void answer(Answer meant) {
    boolean fits = !(meant instanceof Answer.Found found) || responder.reserve(size(found));
    Answer answer = fits ? meant : TOO_MUCH_TO_SEND;
    // A client hangs up when another node has answered it, and that is no refusal.
    timer.stop(
        answer instanceof Answer.Refused refused && !isAbandoned() ? refused.reason() : null);
    if (answer instanceof Answer.Refused refused && refused.reason() == Answer.Reason.BUSY) {
      responder.nameDelay();
    }
    responder.frames(() -> seal(answer), null);
  }

  private byte[] seal(Answer answer) {
    try {
      return incoming.answer(answer);
    } catch (MalformedException tooLarge) {
      return incoming.answer(
          new Answer.Refused(
              Answer.Reason.FULL, "the answer is too large: " + tooLarge.getMessage()));
    }
  }

  @Override
  public void send(Answer.Segments head, Stretch stretch) {
    int segments = head.nonces().size();
    if (segments > FEW_SEGMENTS && !responder.reserve(segments * Sealer.NONCE_BYTES)) {
      stretch.release().run();
      answer(TOO_MUCH_TO_SEND);
      return;
    }
    timer.stop(null);
    if (isRelayed && stretch.length() >= RELAYED_BYTES) {
      stretch.release().run();
      responder.frames(() -> incoming.answer(head), null);
      return;
    }
    metrics.followBytes.inc(stretch.length());
    responder.frames(() -> incoming.answer(head), stretch);
  }

  private static int size(Answer.Found found) {
    return found.entries().stream().mapToInt(entry -> entry.encoded().length).sum()
        + found.chunks().stream().mapToInt(chunk -> chunk.bytes().length).sum();
  }
}
