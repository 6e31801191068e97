package fleetwarm.protocol;

/** A segment as a node keeps it: sealed once under each key, for any number of followers. */
public final class SealedSegment {
  private final long chain;
  private final byte[][] frames;

  public SealedSegment(Sealer sealer, Segment segment) {
    chain = segment.chain();
    frames = new byte[sealer.keys()][];
    for (int key = 0; key < frames.length; key++) {
      frames[key] = sealer.sealByDigest(key, new byte[] {Conversation.SEGMENT}, segment.encoded());
    }
  }

  /** See {@link Segment#chain}. */
  public long chain() {
    return chain;
  }

  /** Its size on the wire. */
  public int bytes() {
    return frames[0].length;
  }

  /** The caller must not change it. */
  public byte[] frame(int key) {
    return frames[key];
  }
}
