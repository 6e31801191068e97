package fleetwarm.protocol;

import fleetwarm.codec.MalformedException;
import java.util.HexFormat;
import java.util.List;

/**
 * How sealed segments go through a relay. A follower still asks a node, whose sealed answer names
 * each segment by a keyed digest. So a relay needs no key, and can neither read nor forge one.
 */
public final class Relaying {
  /**
   * Added to {@link Request#PATH}, it lets the node leave the segments out of a large answer. A
   * node of an earlier release overlooks it.
   */
  public static final String QUERY = "?relayed";

  /** With a nonce in hex, where a relay or a node has that segment's frame. */
  public static final String PATH = "/segments/";

  /** Where a relay lists the nodes, with commas, in the order in which to ask them for a pack. */
  public static final String NODES_PATH = "/nodes";

  /** The address of the node that named the segment. */
  public static final String NODE_HEADER = "Fleetwarm-Node";

  /** The nonces that the follower will ask for next, with commas between them. */
  public static final String NEXT_HEADER = "Fleetwarm-Next";

  /** The segment did not open, and the relay is to forget it. */
  public static final String DAMAGED_HEADER = "Fleetwarm-Damaged";

  public static final int MOST_NEXT = 8;

  /** A relay that waits for the node sends a {@link Heartbeat#RESPONSE} this often. */
  public static final int HEARTBEAT_MS = 25;

  private Relaying() {}

  public static String hex(byte[] nonce) {
    return HexFormat.of().formatHex(nonce);
  }

  /** The {@link #NEXT_HEADER} of the request for one of these segments. */
  public static String next(List<byte[]> nonces, int index) {
    StringBuilder next = new StringBuilder();
    for (int i = index + 1; i < Math.min(nonces.size(), index + 1 + MOST_NEXT); i++) {
      next.append(hex(nonces.get(i))).append(',');
    }
    return next.toString();
  }

  /** Throws {@link MalformedException} if the text is no nonce. */
  public static byte[] nonce(String hex) {
    try {
      if (hex.length() == 2 * Sealer.NONCE_BYTES) {
        return HexFormat.of().parseHex(hex);
      }
    } catch (IllegalArgumentException notHex) {
      // The same words will do.
    }
    throw new MalformedException("a segment is named by " + 2 * Sealer.NONCE_BYTES + " hex digits");
  }
}
