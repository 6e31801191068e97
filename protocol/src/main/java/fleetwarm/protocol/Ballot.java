package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A tool's word in the choice of the next {@link Roster}. The nodes save it as they do an entry.
 *
 * @param number no two attempts have the same, and the highest wins
 * @param proposal null in an attempt's first ballot, which only claims the number
 */
public record Ballot(long number, @Nullable Roster proposal) {
  public static Ballot read(ByteReader in) {
    return new Ballot(in.unsigned(), Roster.readIfAny(in));
  }

  public void write(ByteWriter out) {
    Roster.writeIfAny(proposal, out.unsigned(number));
  }
}
