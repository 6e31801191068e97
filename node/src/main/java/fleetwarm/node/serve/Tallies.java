package fleetwarm.node.serve;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Request.Outcome;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How often one cohort's instances could install each variant of a build. Any thread may call. */
final class Tallies {
  private static final int MAX_VARIANTS = 65_536;
  private static final long HEAP_BYTES_PER_VARIANT = 88;

  /** Counts are halved at this sum, so that a fleet that changes can change the ranks. */
  private static final int MEMORY = 64;

  record Tally(int installs, int rejections) {
    static final Tally NONE = new Tally(0, 0);

    int reports() {
      return installs + rejections;
    }

    Tally plus(boolean installed) {
      Tally sum =
          installed ? new Tally(installs + 1, rejections) : new Tally(installs, rejections + 1);
      return sum.reports() < MEMORY ? sum : new Tally(sum.installs / 2, sum.rejections / 2);
    }
  }

  private final Map<Long, Tally> byVariant = new LinkedHashMap<>();
  private long version;

  /** Starts from what {@link #encode} gave, or from nothing. */
  Tallies(byte @Nullable [] saved) {
    if (saved != null) {
      ByteReader in = new ByteReader(saved);
      for (int left = in.count(); left > 0; left--) {
        byVariant.put(in.unsigned(), new Tally(in.below(MEMORY), in.below(MEMORY)));
      }
    }
  }

  /**
   * Keeps no more variants than the build has entries, since a report can name any number. Those
   * that were reported on longest ago make way.
   */
  synchronized void add(List<Outcome> outcomes, long entries) {
    for (Outcome outcome : outcomes) {
      Tally before = Objects.requireNonNullElse(byVariant.remove(outcome.variant()), Tally.NONE);
      byVariant.put(outcome.variant(), before.plus(outcome.installed()));
    }
    Iterator<Long> oldestFirst = byVariant.keySet().iterator();
    while (byVariant.size() > Math.min(entries, MAX_VARIANTS)) {
      oldestFirst.next();
      oldestFirst.remove();
    }
    version++;
  }

  synchronized Tally of(long variant) {
    return byVariant.getOrDefault(variant, Tally.NONE);
  }

  synchronized long heapBytes() {
    return HEAP_BYTES_PER_VARIANT * byVariant.size();
  }

  /** Grows with every report. */
  synchronized long version() {
    return version;
  }

  synchronized byte[] encode() {
    ByteWriter out = new ByteWriter().unsigned(byVariant.size());
    byVariant.forEach(
        (variant, tally) ->
            out.unsigned(variant).unsigned(tally.installs).unsigned(tally.rejections));
    return out.toByteArray();
  }
}
