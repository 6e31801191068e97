package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The instances that have just told one node that they run none of a revoked build's code. It says
 * nothing of any other instance. Several nodes may list the same one.
 *
 * <p>Nodes of revision 2 list every instance that they have seen, each with a state and an age. The
 * format has kept those fields, so that a count works while the nodes are upgraded.
 *
 * @param isRevoked whether this node has the revocation
 * @param instances their ids, which are the same at every node
 */
public record Confirmations(Member member, boolean isRevoked, List<Long> instances)
    implements Answer {
  /** An instance repeats its confirmation each second. One that has ended counts for so long. */
  public static final int LIFE_MS = 3_000;

  static final int KIND = 13;

  static Confirmations read(ByteReader in) {
    Member member = Member.read(in);
    boolean isRevoked = Fields.readFlag(in);
    Fields.readFlag(in); // Whether every instance is listed.
    List<Long> instances = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      long id = in.unsigned();
      boolean hasDropped = in.string().equals(Census.REVOKED);
      long ageMs = in.natural();
      in.unsigned(); // The state of its connection.
      boolean mayKeepCode = Fields.readFlag(in);
      in.string(); // Its address.
      in.unsigned(); // The number of its poll.
      if (hasDropped && !mayKeepCode && ageMs < LIFE_MS) {
        instances.add(id);
      }
    }
    return new Confirmations(member, isRevoked, instances);
  }

  @Override
  public void write(ByteWriter out) {
    member.write(out.u8(KIND));
    Fields.writeFlag(out, isRevoked);
    Fields.writeFlag(out, false);
    out.unsigned(instances.size());
    for (long id : instances) {
      Fields.writeFlag(out.unsigned(id).string(Census.REVOKED).unsigned(0).unsigned(0), false);
      out.string("").unsigned(0);
    }
  }
}
