package fleetwarm.node.cli;

import fleetwarm.protocol.NodeStatus.Build;
import java.time.Duration;
import java.util.List;

/**
 * The builds in which earlier releases stored AOT caches. They hold no code, so they never count as
 * a service's release, and only clients of those releases use them.
 */
final class OldAotCaches {
  private static final long UNUSED_MS = Duration.ofDays(1).toMillis();

  private OldAotCaches() {}

  static boolean include(Build build) {
    return !build.notes().attachedTo().isEmpty();
  }

  /** Those that may go. Any build may have been used up to the gap. */
  static List<Build> unused(List<Build> builds, long gapMs, long nowMs) {
    return builds.stream()
        .filter(each -> include(each) && each.bytes() > 0 && !Culling.isHeld(each))
        .filter(each -> nowMs - Math.max(each.lastUsedEpochMs(), gapMs) >= UNUSED_MS)
        .toList();
  }
}
