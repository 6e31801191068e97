package fleetwarm.node.relay;

import java.util.HashSet;
import java.util.Set;

/** One node, as a relay knows it. Only its event loop may touch it. */
final class Supply {
  final Source source;
  final boolean isGiven;
  final Health health = new Health();

  /** Those that have lacked a segment which this one named, since its last probe. */
  final Set<Supply> unlike = new HashSet<>();

  /** Every spelling of the members that it has last told. */
  Set<String> members = Set.of();

  int downloads;
  boolean hasAnswered;
  boolean hasLeft;

  Supply(Source source, boolean isGiven) {
    this.source = source;
    this.isGiven = isGiven;
  }

  String name() {
    return source.address.toString();
  }

  /** A guessed spelling that leads nowhere is no node. */
  boolean counts() {
    return !hasLeft && (isGiven || hasAnswered);
  }
}
