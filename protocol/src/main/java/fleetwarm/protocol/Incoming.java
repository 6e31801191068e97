package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's end of one exchange. It answers with the key that the client used. */
public final class Incoming {
  private final Sealer sealer;
  private final int key;
  private final byte[] body;
  private final Request request;
  private final @Nullable Sealer toReader;

  /**
   * Opens the body of a post.
   *
   * @throws SealException if it does not open, or its key is a reader's and it is no read; answer
   *     HTTP 401
   * @throws fleetwarm.codec.MalformedException if it opens but is no request; answer HTTP 400
   */
  public Incoming(Sealer sealer, byte[] body) {
    this.sealer = sealer;
    this.key = sealer.keyOf(body);
    ByteReader in = new ByteReader(Conversation.CACHE.openQuestion(sealer, body));
    ReaderKey reader = sealer.reader(key);
    this.toReader = reader == null ? null : reader.answersTo(in.raw(ReaderKey.BYTES));
    this.request = Request.decode(in.raw(in.remaining()));
    if (reader != null && !onlyReads(request)) {
      throw new SealException("a reader's key cannot change the cache");
    }
    this.body = body;
  }

  /** A new kind of request is closed to readers until it is listed here. */
  private static boolean onlyReads(Request request) {
    return request instanceof Request.Follow
        || request instanceof Request.FetchRoutine
        || request instanceof Request.FetchName
        || request instanceof Request.Report
        || request instanceof Request.Nearest
        || request instanceof Request.TakeCensus
        || request instanceof Request.Status;
  }

  /** Whether the client has a reader's key, and so never publishes. */
  public boolean isReader() {
    return toReader != null;
  }

  public Request request() {
    return request;
  }

  /** The number of the key under which segments must be sealed for this client. */
  public int key() {
    return key;
  }

  /** The body of the response. */
  public byte[] answer(Answer answer) {
    ByteWriter out = new ByteWriter();
    (Sealer.revision(body) == 0 ? answer.forFirstRevision() : answer).write(out);
    // Another reader could put its own request behind the same nonce, so all of it is the context.
    return toReader == null
        ? Conversation.CACHE.sealAnswer(sealer, body, out.toByteArray())
        : toReader.seal(0, Hash.of(body).bytes(), out.toByteArray());
  }

  /**
   * The frames that make the body of the response to {@link Request.Follow}. All but the first are
   * the same arrays for every follower with this key.
   */
  public List<byte[]> answer(
      byte[] position, int reportOneIn, int crowd, List<SealedSegment> segments) {
    List<byte[]> frames = new ArrayList<>();
    List<byte[]> nonces = new ArrayList<>();
    for (SealedSegment segment : segments) {
      byte[] frame = segment.frame(key);
      frames.add(frame);
      nonces.add(Sealer.nonce(frame));
    }
    frames.add(0, answer(new Answer.Segments(position, reportOneIn, crowd, nonces)));
    return frames;
  }
}
