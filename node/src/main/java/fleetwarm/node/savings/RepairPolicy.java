package fleetwarm.node.savings;

import fleetwarm.protocol.Measurement;
import fleetwarm.protocol.Measurement.Group;
import fleetwarm.protocol.Repair;
import fleetwarm.protocol.Repair.Stage;
import java.util.List;
import java.util.Optional;

/**
 * Decides the next step in one build's {@link Repair}. It is handed the stored state and the time
 * in milliseconds of the epoch, and belongs to one thread at a time. See
 * journal/repairing-a-slow-build.md.
 */
public final class RepairPolicy {
  private static final long NOT_SLOW = Long.MAX_VALUE;

  private long slowSinceMs = NOT_SLOW;

  /**
   * Gives the stored state, or the next. The code must have been slow for as long as its controls
   * take to report anew, since one of many looks at sound code is bound to find it slow.
   *
   * @param reports with the ages that their instances have now
   */
  public Repair judge(Repair stored, List<Measurement> reports, long nowMs) {
    if (stored.stage() == Stage.SLOW || stored.stage() == Stage.STAYS_SLOW) {
      slowSinceMs = NOT_SLOW;
      return stored;
    }
    Optional<Verdict> verdict =
        Verdict.of(
            reports.stream()
                .filter(each -> each.group() != Group.HANDING_OVER)
                .filter(each -> !handsOver(stored, each, nowMs))
                .toList());
    if (verdict.isEmpty()) {
      return stored;
    }
    slowSinceMs = verdict.get().isSlow() ? Math.min(slowSinceMs, nowMs) : NOT_SLOW;
    if (nowMs - slowSinceMs < Measurement.gapMsAt(ageOfControlsMs(reports))) {
      return stored;
    }
    return stored.then(
        stored.stage() == Stage.RESEEDED ? Stage.STAYS_SLOW : Stage.SLOW, nowMs / 1_000);
  }

  /** Gives the stored state, or the next, once seeders have met a {@link Repair#request}. */
  public static Repair afterSeeding(Repair stored, int request, long nowMs) {
    if (request < stored.request()) {
      return stored;
    }
    return switch (stored.stage()) {
      case SLOW -> stored.then(Stage.RESEEDED, nowMs / 1_000);
      case RESEED_ASKED -> stored.then(Stage.NONE, nowMs / 1_000);
      case NONE, RESEEDED, STAYS_SLOW -> stored;
    };
  }

  /** An instance keeps the code that it has, so seeding again helps only later starts. */
  public static boolean handsOver(Repair stored, Measurement instance, long nowMs) {
    return instance.group() == Group.WARM
        && switch (stored.stage()) {
          case SLOW, STAYS_SLOW -> true;
          case RESEEDED -> instance.ageMs() > nowMs - stored.sinceS() * 1_000;
          case NONE, RESEED_ASKED -> false;
        };
  }

  private static long ageOfControlsMs(List<Measurement> reports) {
    return (long) Sample.of(reports, Group.CONTROL, Measurement::ageMs).median();
  }
}
