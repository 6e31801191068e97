package fleetwarm.sharing;

import java.util.ArrayList;
import java.util.List;

/**
 * Gets {@link Grade#EARLY} code replaced, which would otherwise stay for the life of the build:
 * while code is in, its routine gains no profile. Once the start is over, a few instances for each
 * routine take it out, let it get hot and publish that. The others swap when it arrives.
 */
final class Refiner<W> {
  /** So many instances take their turns on a routine, one after the other, until one is done. */
  private static final int REFINERS = 8;

  /** However small the crowd, an instance refines no more than this share of the routines. */
  private static final double MAX_SHARE = 1.0 / 16;

  /** Swapping costs every instance some time, so it comes after the start and is spread thin. */
  private static final long SETTLE_NS = 20_000_000_000L;

  private static final long SPREAD_NS = 60_000_000_000L;

  private static final class Early<W> {
    final Slot<W> slot;
    final Candidate<W> code;
    boolean seen;
    long seenNs;

    Early(Slot<W> slot, Candidate<W> code) {
      this.slot = slot;
      this.code = code;
    }
  }

  private final Crowd crowd;
  private final List<Early<W>> watched = new ArrayList<>();

  Refiner(Crowd crowd) {
    this.crowd = crowd;
  }

  void installed(Slot<W> slot, Candidate<W> code) {
    if (code.grade() == Grade.EARLY && placeOf(slot) < MAX_SHARE) {
      watched.add(new Early<>(slot, code));
    }
  }

  /** Returns the slots whose code is to come out now. Call it at each tick. */
  List<Slot<W>> due(long nowNs) {
    List<Slot<W>> due = new ArrayList<>();
    double share = Math.min(MAX_SHARE, (double) REFINERS / Math.max(1, crowd.size()));
    int kept = 0;
    for (int i = 0; i < watched.size(); i++) {
      Early<W> early = watched.get(i);
      Slot<W> slot = early.slot;
      early.seenNs = early.seen ? early.seenNs : nowNs;
      early.seen = true;
      double place = placeOf(slot) / share;
      if (slot.installed() != early.code) {
        continue;
      }
      if (crowd.size() > 0 && place < 1 && nowNs - early.seenNs >= SETTLE_NS + place * SPREAD_NS) {
        due.add(slot);
      } else {
        watched.set(kept++, early);
      }
    }
    watched.subList(kept, watched.size()).clear();
    return due;
  }

  /** From the high end of the lots, so that this falls to others than the early compile did. */
  private static double placeOf(Slot<?> slot) {
    return 1 - (double) slot.lot / Crowd.LOTS;
  }
}
