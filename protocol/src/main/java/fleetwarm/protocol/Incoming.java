package fleetwarm.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's end of one exchange. It answers with the key that the client used. */
public final class Incoming {
  /** No answer is of this kind. The build's pack key comes next, and then the answer. */
  static final byte PACK_KEY_FOLLOWS = 0;

  /** Nor of this. The {@link Sender} comes next, and then the pack key or the answer. */
  static final byte SENDER_FOLLOWS = 127;

  private final Sealer sealer;
  private final byte[] body;
  private final Request request;
  private final Scope scope;
  private final boolean isReader;
  private final @Nullable Sealer toHolder;
  private @Nullable Supplier<Sender> sender;

  /**
   * Opens the body of a post: a frame, and after it the name of the service whose key sealed it, if
   * one did. Under any other name the node derives another key, which does not open the frame.
   *
   * @throws SealException if it does not open, or its key is a reader's and it is no read; answer
   *     HTTP 401
   * @throws fleetwarm.codec.MalformedException if it opens but is no request; answer HTTP 400
   */
  public Incoming(Sealer sealer, byte[] body) {
    this.sealer = sealer;
    this.body = body;
    String service = serviceOf(body);
    byte[] frame = service.isEmpty() ? body : Arrays.copyOf(body, body.length - service.length());
    Sealer opener = service.isEmpty() ? sealer : sealer.ofService(service);
    int key = opener.keyOf(frame);
    ByteReader in = new ByteReader(Conversation.CACHE.openQuestion(opener, frame));
    if (!service.isEmpty()) {
      sealer.remember(service, opener);
    }
    DerivedKey derived = opener.derived(key);
    scope = derived == null ? Scope.ALL : derived.scope();
    isReader = derived != null && !derived.mayPublish;
    toHolder = derived == null ? null : derived.answersTo(in.raw(DerivedKey.BYTES));
    request = Request.decode(in.raw(in.remaining()));
    if (isReader && !onlyReads(request)) {
      throw new SealException("a reader's key cannot change the cache");
    }
  }

  private static String serviceOf(byte[] body) {
    int rest = body.length < Sealer.LENGTH_BYTES ? 0 : body.length - ByteBuffer.wrap(body).getInt();
    return rest > 0 && rest <= Math.min(Scope.NAME_CHARS, body.length)
        ? new String(body, body.length - rest, rest, ISO_8859_1)
        : "";
  }

  /**
   * A new kind of request is closed to readers until it is listed here. So are profiles, whose
   * counts tell more than code does.
   */
  private static boolean onlyReads(Request request) {
    return request instanceof Request.Follow
        || (request instanceof Request.FetchRoutine fetch
            && !fetch.routine().equals(Note.Kind.PROFILES.routine()))
        || request instanceof Request.FetchName
        || request instanceof Request.Report
        || request instanceof Request.Nearest
        || request instanceof Request.AskOutlook
        || request instanceof Request.Measure
        || request instanceof Request.AskSavings
        || (request instanceof Request.Bid bid && bid.stance() == Stance.WATCHING)
        || (request instanceof Request.Members members
            && members.step() == Request.Members.Move.ASK)
        || request instanceof Request.AskPresence
        || request instanceof Request.TakeCensus
        || request instanceof Request.ListFollowers
        || request instanceof Request.Status
        || request instanceof Request.StatusPage;
  }

  /** Has each answer say whose it is by then. Call it before another thread has this. */
  public Incoming answeredBy(Supplier<Sender> node) {
    sender = node;
    return this;
  }

  /** Whether the client has a reader's key, and so never publishes. */
  public boolean isReader() {
    return isReader;
  }

  /** The start of the nonce, which a client of any release draws once. */
  public long caller() {
    return ByteBuffer.wrap(Sealer.nonce(body)).getLong();
  }

  /** The builds that the client's key reaches. */
  public Scope scope() {
    return scope;
  }

  /** Whether the request is about none but those. A node must refuse it otherwise. */
  public boolean isInScope() {
    return !(request instanceof Request.OfBuild ofBuild) || scope.admits(ofBuild.fingerprint());
  }

  public Request request() {
    return request;
  }

  /** Whether the client is of 5a990681 or earlier. A node must refuse it. */
  public boolean isTooOld() {
    return Sealer.revision(body) < Sealer.OLDEST_REVISION;
  }

  /** The body of the response. */
  public byte[] answer(Answer answer) {
    ByteWriter out = new ByteWriter();
    if (sender != null && !isTooOld()) {
      sender.get().write(out.u8(SENDER_FOLLOWS));
    }
    if (request instanceof Request.Follow follow
        && answer instanceof Answer.Segments head
        && !head.nonces().isEmpty()) {
      out.u8(PACK_KEY_FOLLOWS).raw(SealedSegment.packKey(sealer, follow.fingerprint()));
    }
    answer.write(out);
    // Another holder could put its own request behind the same nonce, so all of it is the context.
    return toHolder == null
        ? Conversation.CACHE.sealAnswer(sealer, body, out.toByteArray())
        : toHolder.seal(0, Hash.of(body).bytes(), out.toByteArray());
  }

  /**
   * The frames that make the body of the response to {@link Request.Follow}. All but the first are
   * the same arrays for every follower.
   */
  public List<byte[]> answer(
      byte[] position, int reportOneIn, int crowd, List<SealedSegment> segments) {
    List<byte[]> frames = new ArrayList<>();
    List<byte[]> nonces = new ArrayList<>();
    for (SealedSegment segment : segments) {
      byte[] frame = segment.frame();
      frames.add(frame);
      nonces.add(Sealer.nonce(frame));
    }
    frames.add(0, answer(new Answer.Segments(position, reportOneIn, crowd, nonces)));
    return frames;
  }
}
