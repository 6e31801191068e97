package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Who a node takes the members to be, and how it stands among them.
 *
 * @param cluster the id under which its cluster formed; 0 if it has none
 * @param name its own
 * @param run the id of its process
 * @param isCaughtUp whether it has pulled all from a confirmed majority in this generation, and so
 *     has all that was ever saved in an earlier one
 * @param ballots for {@link Request.Members.Move#COUNT}, all that were saved in this generation
 */
public record Seating(
    long cluster,
    Roster roster,
    String name,
    long run,
    Receipt receipt,
    boolean isCaughtUp,
    List<Ballot> ballots)
    implements Answer {
  static final int KIND = 30;

  static Seating read(ByteReader in) {
    Seating seating =
        new Seating(
            in.unsigned(),
            Roster.read(in),
            in.string(),
            in.unsigned(),
            Receipt.read(in),
            Fields.readFlag(in),
            new ArrayList<>());
    for (int left = in.count(); left > 0; left--) {
      seating.ballots.add(Ballot.read(in));
    }
    return seating;
  }

  @Override
  public void write(ByteWriter out) {
    roster.write(out.u8(KIND).unsigned(cluster));
    receipt.write(out.string(name).unsigned(run));
    Fields.writeFlag(out, isCaughtUp);
    out.unsigned(ballots.size());
    for (Ballot ballot : ballots) {
      ballot.write(out);
    }
  }
}
