package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A tool's word in the choice of the next {@link Roster}. The nodes save it as they do an entry.
 *
 * @param number no two attempts have the same, and the highest wins
 * @param proposal null in an attempt's first ballot, which only claims the number
 */
public record Ballot(long number, @Nullable Roster proposal) {
  /** The highest number that ruled out all earlier changes, by claiming the next too; or 0. */
  public static long lastClosed(List<Ballot> ballots) {
    Set<Long> numbers = ballots.stream().map(Ballot::number).collect(Collectors.toSet());
    return numbers.stream()
        .filter(each -> numbers.contains(each + 1))
        .max(Long::compare)
        .orElse(0L);
  }

  public static Ballot read(ByteReader in) {
    return new Ballot(in.unsigned(), Roster.readIfAny(in));
  }

  public void write(ByteWriter out) {
    Roster.writeIfAny(proposal, out.unsigned(number));
  }
}
