package fleetwarm.sharing;

import fleetwarm.claims.Claim;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers "why is this routine cold?" in plain words. The machine's thread only. */
public final class Explanation<W> {
  private static final int MAX_ROUTINES = 40;
  private static final int MAX_BLOCKERS = 10;

  /** What the runtime knows of a routine that it wants. */
  public interface Heat<W> {
    /** Hotter routines are listed first. */
    long of(Slot<W> slot);

    /** What the routine does while it has no code, such as "is interpreted: it is not hot yet". */
    String describe(Slot<W> slot);

    /** The first lines, from the counts of routines that are wanted, and of those with code. */
    default String sumUp(long wanted, long cached, long local) {
      return """
          Of %d routines and loops that have run, %d are on cached code, %d on code compiled here,
          and %d interpreted. The hottest of those come first."""
          .formatted(wanted, cached, local, wanted - cached - local);
    }

    /** For when none is to be listed, of all the routines that are wanted or have arrived. */
    default String describeNone(String filter, int routines) {
      return filter.isEmpty()
          ? "Every routine that has run has optimized code."
          : "No routine whose name contains \"%s\" has run here or arrived from the cache."
              .formatted(filter);
    }

    /** For a routine that has entries, and is not wanted yet. */
    default String describeUnwanted(int entries) {
      return "has not been called; its " + entries + " entries are checked at the first call";
    }

    /** For an entry whose claims hold, and which the installer has put off. */
    default String describePutOff() {
      return "an entry waits until all that it names is loaded";
    }
  }

  private final W world;
  private final Heat<W> heat;
  private final StringBuilder text = new StringBuilder();

  private Explanation(W world, Heat<W> heat) {
    this.world = world;
    this.heat = heat;
  }

  /**
   * Says what the routines whose names contain {@code filter} run, and why. An empty filter stands
   * for the hottest of those that have no code.
   */
  public static <W> String of(Sharing<W> sharing, W world, Heat<W> heat, String filter) {
    return new Explanation<>(world, heat).write(List.copyOf(sharing.slots()), filter);
  }

  private String write(List<Slot<W>> slots, String filter) {
    List<Slot<W>> chosen =
        slots.stream()
            .filter(slot -> slot.routine.contains(filter))
            .filter(slot -> !filter.isEmpty() || (slot.wanted && slot.installed == null))
            .sorted(
                Comparator.<Slot<W>>comparingLong(slot -> slot.wanted ? -heat.of(slot) : 0)
                    .thenComparing(Slot::routine))
            .toList();
    if (filter.isEmpty()) {
      sumUp(slots);
    }
    chosen.stream().limit(MAX_ROUTINES).forEach(this::describe);
    if (chosen.isEmpty()) {
      line(heat.describeNone(filter, slots.size()));
    } else if (chosen.size() > MAX_ROUTINES) {
      line("... and " + (chosen.size() - MAX_ROUTINES) + " more.");
    }
    listBlockers(slots);
    return text.toString();
  }

  private void sumUp(List<Slot<W>> slots) {
    long run = slots.stream().filter(slot -> slot.wanted).count();
    long optimized = slots.stream().filter(slot -> slot.installed != null).count();
    long cached = slots.stream().filter(Explanation::runsCachedCode).count();
    line(heat.sumUp(run, cached, optimized - cached) + "\n");
  }

  private void describe(Slot<W> slot) {
    line(slot.routine);
    Candidate<W> installed = slot.installed;
    if (installed != null) {
      String origin = installed.isFromCache() ? "from the cache" : "compiled here";
      line("  runs code " + origin + ", under " + installed.ticket().claimCount() + " claims");
    } else if (!slot.wanted) {
      line("  " + heat.describeUnwanted(slot.candidates.size()));
    } else {
      line("  " + heat.describe(slot));
      if (slot.candidates.isEmpty() && slot.lastFailure == null) {
        line("  the cache has supplied no entry for it");
      }
      slot.candidates.forEach(this::describeWait);
    }
    Slot.Failure<W> failure = slot.lastFailure;
    if (failure != null && failure.claim() != null) {
      blame("earlier code was refused or thrown away; it expected that", failure.claim());
    } else if (failure != null) {
      line("  earlier code was thrown away: " + failure.words());
    }
  }

  private void describeWait(Candidate<W> candidate) {
    Claim<W> claim = blockerOf(candidate);
    if (claim != null) {
      blame("an entry waits until", claim);
    } else if (candidate.waiting) {
      line("  " + heat.describePutOff());
    }
  }

  private void blame(String lead, Claim<W> claim) {
    line("  " + lead + " " + claim.describe());
    line("    here, " + claim.observed(world));
  }

  private void listBlockers(List<Slot<W>> slots) {
    Map<Claim<W>, Integer> blocked = new HashMap<>();
    for (Slot<W> slot : slots) {
      Claim<W> claim = runsCachedCode(slot) ? null : blockerOf(slot);
      if (claim != null) {
        blocked.merge(claim, 1, Integer::sum);
      }
    }
    if (!blocked.isEmpty()) {
      line("\nClaims that keep the most routines from cached code:");
    }
    blocked.entrySet().stream()
        .sorted(Map.Entry.<Claim<W>, Integer>comparingByValue().reversed())
        .limit(MAX_BLOCKERS)
        .forEach(
            entry ->
                line(
                    "  "
                        + entry.getValue()
                        + (entry.getValue() == 1 ? " expects that " : " expect that ")
                        + entry.getKey().describe()
                        + "; here, "
                        + entry.getKey().observed(world)));
  }

  private @Nullable Claim<W> blockerOf(Slot<W> slot) {
    if (slot.installed == null && !slot.candidates.isEmpty()) {
      Candidate<W> first = slot.candidates.get(0);
      return first.isFromCache() ? blockerOf(first) : null;
    }
    Slot.Failure<W> failure = slot.lastFailure;
    return failure != null && failure.fromCache() ? failure.claim() : null;
  }

  private @Nullable Claim<W> blockerOf(Candidate<W> candidate) {
    return candidate.ticket == null ? null : candidate.ticket.blocker();
  }

  private static boolean runsCachedCode(Slot<?> slot) {
    return slot.installed != null && slot.installed.isFromCache();
  }

  private void line(String words) {
    text.append(words).append('\n');
  }
}
