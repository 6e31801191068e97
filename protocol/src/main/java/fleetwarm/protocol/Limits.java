package fleetwarm.protocol;

import fleetwarm.codec.MalformedException;

/** The bounds that both ends of the wire rely on. Input past one of them is refused. */
public final class Limits {
  /** The version of every format in this package. It stands in each frame. */
  public static final int FORMAT_VERSION = 1;

  /** The longest that a node may hold a follower's request without a {@link Heartbeat}. */
  public static final int FOLLOW_WAIT_MS = 500;

  /** Marks the answer of a node that has no room to keep the connection, and so holds no poll. */
  public static final String FULL_HEADER = "fleetwarm-full";

  /** The header of a request whose new connection may pass those of a crowd (RFC 9218). */
  public static final String URGENT = "Priority: u=1";

  /** One sealed frame, and so one request body. */
  public static final int FRAME_BYTES = 16 << 20;

  /** A routine's code, or a part once its claims are written out in full. */
  public static final int CHUNK_BYTES = 2 << 20;

  /** The distinct parts of one entry, once their claims are written out in full. */
  public static final int ENTRY_CLAIM_BYTES = 32 << 20;

  /** The chunks that one request or answer carries, which leaves room for its entries. */
  public static final int MESSAGE_CHUNK_BYTES = 8 << 20;

  /** A segment once it is inflated. */
  public static final int SEGMENT_BYTES = 12 << 20;

  public static final int POSITION_BYTES = 1_024;
  public static final int ENTRY_PARTS = 16_384;
  public static final int MESSAGE_ENTRIES = 1_024;
  public static final int MESSAGE_CHUNKS = 65_536;
  public static final int REPORT_OUTCOMES = 16_384;
  public static final int ROUTINE_CHARS = 4_096;
  public static final int COHORT_CHARS = 128;

  private Limits() {}

  /** Returns {@code size}, or throws if it is past {@code limit}. */
  static int check(String what, int size, int limit) {
    if (size > limit) {
      throw new MalformedException(what + " is " + size + ", past the limit of " + limit);
    }
    return size;
  }
}
