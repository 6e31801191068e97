package fleetwarm.protocol;

import fleetwarm.codec.ByteWriter;
import java.util.Arrays;

/**
 * A client's end of one exchange. Only an answer to this very request opens, so an old
 * acknowledgement cannot be played back.
 */
public final class Outgoing {
  private final Sealer sealer;
  private final byte[] body;

  public Outgoing(Sealer sealer, int key, Request request) {
    ByteWriter out = new ByteWriter();
    request.write(out);
    this.sealer = sealer;
    this.body = Conversation.CACHE.sealQuestion(sealer, key, out.toByteArray());
  }

  /** The body to post to {@link Request#PATH}. */
  public byte[] body() {
    return body;
  }

  /** Opens the first frame of the response. */
  public Answer openAnswer(byte[] frame) {
    return Answer.decode(Conversation.CACHE.openAnswer(sealer, body, frame));
  }

  /** Opens a later frame, which {@link Answer.Segments} announced under this nonce. */
  public Segment openSegment(byte[] nonce, byte[] frame) {
    if (!Arrays.equals(nonce, Sealer.nonce(frame))) {
      throw new SealException("the segment is not the one that the answer announced");
    }
    return Segment.decode(sealer.open(new byte[] {Conversation.SEGMENT}, frame));
  }
}
