package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;

/**
 * Who answered. Majorities are counted by this and never by address.
 *
 * @param cluster drawn at random when the cluster formed; 0 before that, and at a node that is no
 *     member. It is one more in each {@linkplain Roster generation}, so no majority is counted
 *     across two.
 * @param clusterSize how many members the cluster has
 * @param index the node's {@link Roster.Seat}, which outlasts a wipe of its disk
 */
public record Member(long cluster, int clusterSize, int index) {
  public int majority() {
    return clusterSize / 2 + 1;
  }

  /** The ids of two clusters are next to never so close. */
  public boolean isOfAnyGenerationOf(Member other) {
    return Math.abs(cluster - other.cluster) <= Roster.LAST_GENERATION;
  }

  static Member read(ByteReader in) {
    return new Member(in.unsigned(), Fields.readInt(in), Fields.readInt(in));
  }

  void write(ByteWriter out) {
    out.unsigned(cluster).unsigned(clusterSize).unsigned(index);
  }
}
