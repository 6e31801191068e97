package fleetwarm.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A client's end of one exchange. Only an answer to this very request opens, so an old
 * acknowledgement cannot be played back.
 */
public final class Outgoing {
  private final Sealer sealer;
  private final int key;
  private final byte[] body;

  private volatile Sealer segments;

  private volatile @Nullable Sender sender;

  private volatile boolean takesVariants;

  public Outgoing(Sealer sealer, int key, Request request) {
    ByteWriter out = new ByteWriter();
    DerivedKey derived = sealer.derived(key);
    if (derived != null) {
      out.raw(derived.own().publicKey());
    }
    request.write(out);
    this.sealer = sealer;
    this.key = key;
    segments = sealer;
    byte[] frame = Conversation.CACHE.sealQuestion(sealer, key, out.toByteArray());
    body =
        derived == null || derived.service.isEmpty()
            ? frame
            : new ByteWriter().raw(frame).raw(derived.service.getBytes(ISO_8859_1)).toByteArray();
  }

  /** The body to post to {@link Request#PATH}. */
  public byte[] body() {
    return body;
  }

  /** Opens the first frame of the response. */
  public Answer openAnswer(byte[] frame) {
    DerivedKey derived = sealer.derived(key);
    byte[] plain =
        derived == null
            ? Conversation.CACHE.openAnswer(sealer, body, frame)
            : derived.own().answers().open(Hash.of(body).bytes(), frame);
    takesVariants = Sealer.revision(frame) > Sealer.OLDEST_REVISION;
    ByteReader in = new ByteReader(plain);
    if (takes(Incoming.SENDER_FOLLOWS, plain, in)) {
      sender = Sender.read(in);
    }
    if (takes(Incoming.PACK_KEY_FOLLOWS, plain, in)) {
      segments = Sealer.ofPack(in.raw(DerivedKey.BYTES));
    }
    return Answer.decode(in.raw(in.remaining()));
  }

  private static boolean takes(byte mark, byte[] plain, ByteReader in) {
    return in.remaining() > 0 && plain[plain.length - in.remaining()] == mark && in.u8() == mark;
  }

  /** Whose the opened answer is. A node of an earlier release does not say. */
  public @Nullable Sender sender() {
    return sender;
  }

  /** Whether the node whose answer is open can read {@link Cursor#had}. */
  public boolean takesVariants() {
    return takesVariants;
  }

  /** Opens a later frame, which {@link Answer.Segments} announced under this nonce. */
  public Segment openSegment(byte[] nonce, byte[] frame) {
    return openSegmentInPlace(nonce, frame.clone(), frame.length);
  }

  /** Does the same for the start of a buffer. The segment is valid until that is used again. */
  public Segment openSegmentInPlace(byte[] nonce, byte[] buffer, int frameLength) {
    return segments.openByDigest(nonce, buffer, frameLength);
  }
}
