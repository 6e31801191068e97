package fleetwarm.sharing;

import fleetwarm.claims.Claim;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Answers "why is this routine cold?" in plain words. The machine's thread only. It runs inside a
 * service, where a lambda or a stream would start classes of the JDK on that thread.
 */
public final class Explanation<W> {
  private static final int MAX_ROUTINES = 40;
  private static final int MAX_BLOCKERS = 10;
  private static final String GIVEN_UP = "all of its entries were refused or thrown away";

  /** What the runtime knows of a routine that it wants. */
  public interface Heat<W> {
    /** Hotter routines are listed first. */
    long of(Slot<W> slot);

    /** What the routine does while it has no code, such as "is interpreted: it is not hot yet". */
    String describe(Slot<W> slot);

    /** The first lines, from the counts of routines that are wanted, and of those with code. */
    default String sumUp(long wanted, long cached, long local) {
      return ("Of " + wanted + " routines and loops that have run, " + cached)
          + (" are on cached code, " + local + " on code compiled here,\nand ")
          + ((wanted - cached - local) + " interpreted. The hottest of those come first.");
    }

    /** For when none is to be listed, of all the routines that are wanted or have arrived. */
    default String describeNone(String filter, int routines) {
      return filter.isEmpty()
          ? "Every routine that has run has optimized code."
          : "No routine whose name contains \""
              + filter
              + "\" has run here or arrived from the cache.";
    }

    /** For a routine that is not wanted. Of its entries, so many are in memory. */
    default String describeUnwanted(int number, int entries) {
      return entries == 0
          ? "is not wanted; entries that were dropped for room are fetched again when it is"
          : "has not been called; its " + entries + " entries are checked at the first call";
    }

    /** For a routine at rest. */
    default String describeResting(int number) {
      return "runs code from the cache, whose claims are final";
    }

    /** For an entry whose claims hold, and which the installer has put off. */
    default String describePutOff(Slot<W> slot) {
      return "an entry waits until all that it names is loaded";
    }
  }

  private record Listed(long heat, String name, int number) implements Comparable<Listed> {
    @Override
    public int compareTo(Listed other) {
      return heat != other.heat ? Long.compare(other.heat, heat) : name.compareTo(other.name);
    }
  }

  private final Sharing<W> sharing;
  private final W world;
  private final Heat<W> heat;
  private final List<Slot<W>> slots = new ArrayList<>();
  private final StringBuilder text = new StringBuilder();

  private Explanation(Sharing<W> sharing, W world, Heat<W> heat) {
    this.sharing = sharing;
    this.world = world;
    this.heat = heat;
  }

  /**
   * Says what the routines whose names contain {@code filter} run, and why. An empty filter stands
   * for the hottest of those that have no code.
   */
  public static <W> String of(Sharing<W> sharing, W world, Heat<W> heat, String filter) {
    return sharing.transport.isRevoked()
        ? "The build's shared code is revoked, so none runs here.\n"
        : new Explanation<>(sharing, world, heat).write(filter);
  }

  /** It holds only the names that it lists, since all of them together may not fit the heap. */
  private String write(String filter) {
    TreeSet<Listed> hottest = new TreeSet<>();
    int known = 0;
    int chosen = 0;
    int resting = 0;
    for (int number = 0; number < sharing.routineCount(); number++) {
      Slot<W> slot = sharing.slot(number);
      if (slot != null) {
        slots.add(slot);
      } else if (sharing.bestGrade(number) == Grade.NONE) {
        continue;
      }
      known++;
      resting += sharing.isResting(number) ? 1 : 0;
      if (filter.isEmpty()
          ? slot != null && slot.installed() == null
          : sharing.routine(number).contains(filter)) {
        chosen++;
        hottest.add(new Listed(slot == null ? 0 : heat.of(slot), sharing.routine(number), number));
        if (hottest.size() > MAX_ROUTINES) {
          hottest.pollLast();
        }
      }
    }
    if (filter.isEmpty()) {
      sumUp(resting);
    }
    for (Listed routine : hottest) {
      describe(routine);
    }
    if (chosen == 0) {
      line(heat.describeNone(filter, known));
    } else if (chosen > MAX_ROUTINES) {
      line("... and " + (chosen - MAX_ROUTINES) + " more.");
    }
    listBlockers();
    return text.toString();
  }

  private void sumUp(int resting) {
    long optimized = 0;
    long cached = 0;
    for (Slot<W> slot : slots) {
      optimized += slot.installed() != null ? 1 : 0;
      cached += runsCachedCode(slot) ? 1 : 0;
    }
    line(heat.sumUp((long) slots.size() + resting, cached + resting, optimized - cached) + "\n");
  }

  private void describe(Listed routine) {
    int number = routine.number();
    Slot<W> slot = sharing.slot(number);
    line(routine.name());
    if (slot != null) {
      describe(slot);
    } else if (sharing.isResting(number)) {
      line("  " + heat.describeResting(number));
    } else if (sharing.hasEntries(number)) {
      line("  " + heat.describeUnwanted(number, sharing.stock.countUsable(number)));
    } else if (sharing.stock.first(number) != Stock.NONE) {
      line("  " + GIVEN_UP);
    } else {
      line(sharing.isSaved(number) ? "  is published and saved" : "  is published, but not saved");
    }
  }

  private void describe(Slot<W> slot) {
    Candidate<W> installed = slot.installed();
    Gate.Failure<W> failure = slot.gate.lastFailure();
    if (slot.gate.runsRestedCode()) {
      line("  " + heat.describeResting(slot.number()));
    } else if (installed != null) {
      String origin = installed.isFromCache() ? "from the cache" : "compiled here";
      line("  runs code " + origin + ", under " + installed.ticket().claimCount() + " claims");
    } else {
      line("  " + heat.describe(slot));
      for (Gate.Trial<W> candidate : slot.gate.candidates()) {
        describeWait(slot, candidate);
      }
      if (!slot.isWaiting() && sharing.hasEntries(slot.number())) {
        line("  an entry was dropped for room, and has not come again");
      } else if (!slot.isWaiting() && failure == null) {
        boolean none = sharing.stock.first(slot.number()) == Stock.NONE;
        line("  " + (none ? "the cache has supplied no entry for it" : GIVEN_UP));
      }
    }
    if (failure != null && failure.claim() != null) {
      blame("earlier code was refused or thrown away; it expected that", failure.claim());
    } else if (failure != null) {
      line("  earlier code was thrown away: " + failure.words());
    }
  }

  private void describeWait(Slot<W> slot, Gate.Trial<W> candidate) {
    Claim<W> claim = candidate.blocker();
    if (claim != null) {
      blame("an entry waits until", claim);
    } else if (candidate.isWaiting()) {
      line("  " + heat.describePutOff(slot));
    }
  }

  private void blame(String lead, Claim<W> claim) {
    line("  " + lead + " " + claim.describe());
    line("    here, " + claim.observed(world));
  }

  private void listBlockers() {
    Map<Claim<W>, Integer> blocked = new HashMap<>();
    for (Slot<W> slot : slots) {
      Claim<W> claim = runsCachedCode(slot) ? null : blockerOf(slot);
      if (claim != null) {
        blocked.put(claim, blocked.getOrDefault(claim, 0) + 1);
      }
    }
    if (!blocked.isEmpty()) {
      line("\nClaims that keep the most routines from cached code:");
    }
    // Sorting would read java.util.Arrays.useLegacyMergeSort, which a service may yet set.
    TreeMap<Long, Map.Entry<Claim<W>, Integer>> mostFirst = new TreeMap<>();
    for (Map.Entry<Claim<W>, Integer> entry : blocked.entrySet()) {
      mostFirst.put((long) -entry.getValue() << Integer.SIZE | mostFirst.size(), entry);
    }
    for (int listed = 0; listed < MAX_BLOCKERS && !mostFirst.isEmpty(); listed++) {
      Map.Entry<Claim<W>, Integer> entry = mostFirst.pollFirstEntry().getValue();
      line(
          "  "
              + entry.getValue()
              + (entry.getValue() == 1 ? " expects that " : " expect that ")
              + entry.getKey().describe()
              + "; here, "
              + entry.getKey().observed(world));
    }
  }

  private @Nullable Claim<W> blockerOf(Slot<W> slot) {
    if (slot.isWaiting()) {
      Gate.Trial<W> first = slot.gate.candidates().get(0);
      return first.isFromCache() ? first.blocker() : null;
    }
    Gate.Failure<W> failure = slot.gate.lastFailure();
    return failure != null && failure.fromCache() ? failure.claim() : null;
  }

  private static boolean runsCachedCode(Slot<?> slot) {
    Candidate<?> installed = slot.installed();
    return installed != null && installed.isFromCache();
  }

  private void line(String words) {
    text.append(words).append('\n');
  }
}
