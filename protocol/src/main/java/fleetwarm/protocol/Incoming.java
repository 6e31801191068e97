package fleetwarm.protocol;

import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** A node's end of one exchange. It answers with the key that the client used. */
public final class Incoming {
  private final Sealer sealer;
  private final int key;
  private final byte[] body;
  private final Request request;

  /**
   * Opens the body of a post.
   *
   * @throws SealException if it does not open; answer HTTP 401
   * @throws fleetwarm.codec.MalformedException if it opens but is no request; answer HTTP 400
   */
  public Incoming(Sealer sealer, byte[] body) {
    this.sealer = sealer;
    this.key = sealer.keyOf(body);
    this.request = Request.decode(Conversation.CACHE.openQuestion(sealer, body));
    this.body = body;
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
    answer.write(out);
    return Conversation.CACHE.sealAnswer(sealer, body, out.toByteArray());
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
