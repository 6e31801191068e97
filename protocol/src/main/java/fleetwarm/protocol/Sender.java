package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * Whose an answer is. It stands before each one, under the same seal.
 *
 * @param cluster the id under which the node's cluster formed; 0 if it has none
 * @param name the node's own
 * @param serves whether it answers reads, and so is in touch with a majority of this roster
 */
public record Sender(long cluster, Roster roster, String name, boolean serves) {
  /** For a node of an earlier release, which tells this only in two kinds of answer. */
  public static @Nullable Sender shownBy(Answer answer) {
    if (answer instanceof Seating told) {
      return new Sender(told.cluster(), told.roster(), told.name(), told.receipt().confirmed());
    } else if (answer instanceof NodeStatus told) {
      Roster unnamed = Roster.ofFounders(Collections.nCopies(told.member().clusterSize(), ""));
      return new Sender(told.member().cluster(), unnamed, "", told.ready());
    }
    return null;
  }

  /** False if only a status has shown it, which names no members. */
  public boolean hasNames() {
    return !name.isEmpty();
  }

  /** A status has the id of a generation; see {@link Member#cluster}. */
  public boolean isOfTheClusterOf(Sender other) {
    int slack = hasNames() && other.hasNames() ? 0 : Roster.LAST_GENERATION;
    return cluster != 0 && Math.abs(cluster - other.cluster) <= slack;
  }

  static Sender read(ByteReader in) {
    return new Sender(in.unsigned(), Roster.read(in), in.string(), Fields.readFlag(in));
  }

  void write(ByteWriter out) {
    roster.write(out.unsigned(cluster));
    Fields.writeFlag(out.string(name), serves);
  }
}
