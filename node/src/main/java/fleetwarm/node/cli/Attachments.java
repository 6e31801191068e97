package fleetwarm.node.cli;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus.Build;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides when a build goes that only serves others, as an AOT cache does. */
final class Attachments {
  /** An init step fetches it before its instance starts, and that instance may never have. */
  private static final long INIT_STEP_MS = Duration.ofHours(1).toMillis();

  /** Its seeder may have saved no code yet, or its build may be seeded again after a purge. */
  private static final long ORPHAN_MS = Duration.ofDays(1).toMillis();

  private Attachments() {}

  static boolean isAttachment(Build build) {
    return !build.notes().attachedTo().isEmpty();
  }

  /** Those that served only the retired builds, and that nobody else has used since. */
  static List<Build> goingWith(List<Build> retired, List<Build> builds) {
    return serveNone(builds, retired).stream()
        .filter(each -> retired.stream().anyMatch(build -> goesWith(each, build)))
        .toList();
  }

  /** Those whose builds were gone already, and that have long been unused. */
  static List<Build> orphans(List<Build> builds, long gapMs, long nowMs) {
    return serveNone(builds, List.of()).stream()
        .filter(each -> nowMs - Math.max(each.lastUsedEpochMs(), gapMs) >= ORPHAN_MS)
        .toList();
  }

  private static boolean goesWith(Build attachment, Build build) {
    return attachment.notes().attachedTo().contains(build.fingerprint())
        && attachment.lastSeenInUseEpochMs() - build.lastUsedEpochMs() <= INIT_STEP_MS;
  }

  private static List<Build> serveNone(List<Build> builds, List<Build> retired) {
    Set<Hash> staying =
        builds.stream()
            .filter(build -> build.bytes() > 0 && !retired.contains(build))
            .map(Build::fingerprint)
            .collect(Collectors.toSet());
    return builds.stream()
        .filter(each -> isAttachment(each) && staying.contains(each.fingerprint()))
        .filter(each -> !Culling.isHeld(each))
        .filter(each -> each.notes().attachedTo().stream().noneMatch(staying::contains))
        .toList();
  }
}
