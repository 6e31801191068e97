package fleetwarm.protocol;

import fleetwarm.codec.ByteWriter;

/**
 * A client's end of one exchange. Only an answer to this very request opens, so an old
 * acknowledgement cannot be played back.
 */
public final class Outgoing {
  private final Sealer sealer;
  private final int key;
  private final byte[] body;

  public Outgoing(Sealer sealer, int key, Request request) {
    ByteWriter out = new ByteWriter();
    ReaderKey reader = sealer.reader(key);
    if (reader != null) {
      out.raw(reader.own().publicKey());
    }
    request.write(out);
    this.sealer = sealer;
    this.key = key;
    this.body = Conversation.CACHE.sealQuestion(sealer, key, out.toByteArray());
  }

  /** The body to post to {@link Request#PATH}. */
  public byte[] body() {
    return body;
  }

  /** Opens the first frame of the response. */
  public Answer openAnswer(byte[] frame) {
    ReaderKey reader = sealer.reader(key);
    return Answer.decode(
        reader == null
            ? Conversation.CACHE.openAnswer(sealer, body, frame)
            : reader.own().answers().open(Hash.of(body).bytes(), frame));
  }

  /** Opens a later frame, which {@link Answer.Segments} announced under this nonce. */
  public Segment openSegment(byte[] nonce, byte[] frame) {
    return openSegmentInPlace(nonce, frame.clone(), frame.length);
  }

  /** Does the same for the start of a buffer. The segment is valid until that is used again. */
  public Segment openSegmentInPlace(byte[] nonce, byte[] buffer, int frameLength) {
    return sealer.openByDigest(nonce, buffer, frameLength);
  }
}
