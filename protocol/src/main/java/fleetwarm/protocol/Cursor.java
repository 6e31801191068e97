package fleetwarm.protocol;

/**
 * What a follower has read. It is good at any node, and after a node's restart.
 *
 * @param chain the {@link Segment#chain} of the last segment read, which identifies the follower's
 *     catalog; 0 before the first
 * @param position which of the build's entries the last whole answer accounted for, in a form that
 *     only nodes understand; empty before the first
 */
public record Cursor(long chain, byte[] position) {
  public static final Cursor START = new Cursor(0, new byte[0]);
}
