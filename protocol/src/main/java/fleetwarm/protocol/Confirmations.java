package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The instances that have just told one node that they run none of a revoked build's code. It says
 * nothing of any other instance. Several nodes may list the same one.
 *
 * <p>Nodes of revision 2 list every instance that they have seen, each with a state and more. The
 * format has kept those fields, so that a count works while the nodes are upgraded.
 *
 * @param isRevoked whether this node has the revocation
 * @param agesMs how long ago each last confirmed, by its id, which is the same at every node
 */
public record Confirmations(Member member, boolean isRevoked, Map<Long, Long> agesMs)
    implements Answer {
  /**
   * While a tool asks, an instance repeats its confirmation each second. One that has ended is
   * listed so long.
   */
  public static final int LIFE_MS = 3_000;

  static final int KIND = 13;

  static Confirmations read(ByteReader in) {
    Member member = Member.read(in);
    boolean isRevoked = Fields.readFlag(in);
    Fields.readFlag(in); // Whether every instance is listed.
    Map<Long, Long> agesMs = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      long id = in.unsigned();
      boolean hasDropped = in.string().equals(Census.REVOKED);
      long ageMs = in.natural();
      in.unsigned(); // The state of its connection.
      boolean mayKeepCode = Fields.readFlag(in);
      in.string(); // Its address.
      in.unsigned(); // The number of its poll.
      if (hasDropped && !mayKeepCode && ageMs < LIFE_MS) {
        agesMs.put(id, ageMs);
      }
    }
    return new Confirmations(member, isRevoked, agesMs);
  }

  @Override
  public void write(ByteWriter out) {
    member.write(out.u8(KIND));
    Fields.writeFlag(out, isRevoked);
    Fields.writeFlag(out, false);
    out.unsigned(agesMs.size());
    agesMs.forEach(
        (id, ageMs) -> {
          out.unsigned(id).string(Census.REVOKED).unsigned(ageMs).unsigned(0);
          Fields.writeFlag(out, false);
          out.string("").unsigned(0);
        });
  }
}
