package fleetwarm.app.explain;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Ticket;
import java.util.ArrayList;
import java.util.List;

/**
 * How one routine stands in an instance.
 *
 * @param note anything else worth saying, as a sentence; may be empty
 * @param entries for each cached entry that is not installed, the claims that keep it out
 */
public record RoutineReport(String routine, Tier tier, String note, List<List<Blocker>> entries) {
  /** What runs the routine. */
  public enum Tier {
    CACHED,
    LOCAL,
    COMPILING,
    INTERPRETED
  }

  /** A claim that is broken, or else not yet true. */
  public record Blocker(boolean broken, String expected, String observed) {}

  /** Reports on the tickets of entries that are not installed. Call it on the ledger's thread. */
  public static <W> RoutineReport of(
      String routine, Tier tier, String note, List<Ticket<W>> tickets, W world) {
    List<List<Blocker>> entries = new ArrayList<>();
    for (Ticket<W> ticket : tickets) {
      List<Blocker> blockers = new ArrayList<>();
      for (Claim<W> claim : ticket.broken()) {
        blockers.add(new Blocker(true, claim.describe(), claim.observed(world)));
      }
      Claim<W> awaited = blockers.isEmpty() ? ticket.blocker() : null;
      if (awaited != null) {
        blockers.add(new Blocker(false, awaited.describe(), awaited.observed(world)));
      }
      entries.add(blockers);
    }
    return new RoutineReport(routine, tier, note, entries);
  }
}
