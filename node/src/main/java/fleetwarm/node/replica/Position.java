package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;

/**
 * A place in one node's log. The run is needed because a node whose disk went back in time uses the
 * same numbers again for other records.
 */
public record Position(long run, long sequence) {
  /** Before the first record of every log. No run has the id 0. */
  public static final Position START = new Position(0, 0);

  /** Whether one who has read so far has certainly read as far as the other. */
  boolean covers(Position other) {
    return other.equals(START) || (run == other.run && sequence >= other.sequence);
  }

  static Position read(ByteReader in) {
    return new Position(in.unsigned(), in.natural());
  }

  void write(ByteWriter out) {
    out.unsigned(run).unsigned(sequence);
  }
}
