package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;

/**
 * Who answered. Majorities are counted by this and never by address.
 *
 * @param cluster drawn at random when the cluster formed; 0 before that
 * @param clusterSize how many members the cluster has
 * @param index the node's place in the list of members, which outlasts a wipe of its disk
 */
public record Member(long cluster, int clusterSize, int index) {
  /** The HTTP header with the {@code clusterSize}, for the answers that name no member. */
  public static final String SIZE_HEADER = "fleetwarm-members";

  public int majority() {
    return clusterSize / 2 + 1;
  }

  static Member read(ByteReader in) {
    return new Member(in.unsigned(), Fields.readInt(in), Fields.readInt(in));
  }

  void write(ByteWriter out) {
    out.unsigned(cluster).unsigned(clusterSize).unsigned(index);
  }
}
