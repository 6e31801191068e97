package fleetwarm.client;

import fleetwarm.protocol.Received;
import fleetwarm.protocol.Variants;
import java.util.Arrays;
import java.util.List;

/**
 * What a follower has had since its last position, which accounts only for whole answers. A node
 * that does not know its chain starts over, and can then be told what to leave out.
 */
final class Arrivals {
  /** To read fewer segments again costs less than another request. */
  static final int WORTH_A_REQUEST = 4;

  /** Another node's order may spread the repeats over all segments. */
  private static final int ENTRIES_PER_REPEAT = 8;

  private long[] variants = new long[0];
  private int count;
  private int segments;

  /** What had come when a node started over, if it has yet to be told. */
  private Variants earlier = Variants.NONE;

  private int toldNode = -1;
  private int toldCount;

  /**
   * Call it at the first segment of an answer that begins a chain. A node that has been told may
   * have had no room for a shorter one, and is told again only once much more has come.
   */
  void beginChain(int node, boolean wasTold) {
    earlier = segments < WORTH_A_REQUEST ? Variants.NONE : distinct();
    if (wasTold) {
      toldNode = node;
      toldCount = count;
    }
    if (node == toldNode && count <= toldCount + toldCount / 4) {
      earlier = Variants.NONE;
    }
  }

  /** Takes a segment's entries. Returns whether many of them had come before the chain began. */
  boolean add(List<Received> entries) {
    segments++;
    int repeats = 0;
    for (Received entry : entries) {
      if (earlier.contains(entry.variant())) {
        repeats++;
      } else if (count < Variants.MOST) {
        if (count == variants.length) {
          variants = Arrays.copyOf(variants, Math.min(2 * count + 16, Variants.MOST));
        }
        variants[count++] = entry.variant();
      }
    }
    return ENTRIES_PER_REPEAT * repeats > entries.size();
  }

  Variants distinct() {
    Variants all = Variants.of(variants, count);
    variants = all.toArray();
    count = variants.length;
    return all;
  }
}
