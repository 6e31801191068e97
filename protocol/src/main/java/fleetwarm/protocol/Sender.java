package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;

/**
 * Whose an answer is. It stands before each one, under the same seal.
 *
 * @param cluster the id under which the node's cluster formed; 0 if it has none
 * @param name the node's own
 * @param serves whether it answers reads, and so is in touch with a majority of this roster
 */
public record Sender(long cluster, Roster roster, String name, boolean serves) {
  public boolean isOfTheClusterOf(Sender other) {
    return cluster != 0 && cluster == other.cluster;
  }

  static Sender read(ByteReader in) {
    return new Sender(in.unsigned(), Roster.read(in), in.string(), Fields.readFlag(in));
  }

  void write(ByteWriter out) {
    roster.write(out.unsigned(cluster));
    Fields.writeFlag(out.string(name), serves);
  }
}
