package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;

/**
 * What a follower has read. It is good at any node, and after a node's restart.
 *
 * @param chain the {@link Segment#chain} of the last segment read, which identifies the follower's
 *     catalog; 0 before the first
 * @param position which of the build's entries the last whole answer accounted for, in a form that
 *     only nodes understand; empty before the first
 * @param had what has come since that position, if a node is to leave it out
 */
public record Cursor(long chain, byte[] position, Variants had) {
  public static final Cursor START = new Cursor(0, new byte[0]);

  public Cursor(long chain, byte[] position) {
    this(chain, position, Variants.NONE);
  }

  /**
   * For a feed beside a pack, which has no position yet: it asks for what the node has got in the
   * last so many milliseconds. No node's position starts with 0.
   */
  public static Cursor lookingBack(long chain, long ms) {
    return new Cursor(chain, new ByteWriter().u8(0).unsigned(ms).toByteArray());
  }

  public boolean looksBack() {
    return position.length > 1 && position[0] == 0;
  }

  /** Of one that {@link #looksBack}. */
  public int lookBackMs() {
    ByteReader in = new ByteReader(position, 1, position.length - 1);
    int ms = Fields.readInt(in);
    in.expectEnd();
    return ms;
  }
}
