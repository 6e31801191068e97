package fleetwarm.node.serve;

import fleetwarm.node.store.BuildId;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One file of the {@link PackFolder}, and how it has been used. Any thread may call it. */
final class StoredPack {
  final BuildId build;
  final String cohortTag;
  final long number;
  final Path path;
  final long bytes;

  /** Null until somebody has read it from the file. */
  volatile @Nullable PackLabel label;

  /** Whether reports of installs have come since it was planned. */
  volatile boolean hasNewReports;

  /** When its plan was last found to be the best. */
  volatile long plannedAtMs;

  private final LongSupplier clockMs;
  private volatile long usedAtMs;
  private volatile long resumableUntilMs;

  /** The last process may have been sending it. */
  StoredPack(
      BuildId build, String cohortTag, long number, Path path, long bytes, LongSupplier clockMs) {
    this.build = build;
    this.cohortTag = cohortTag;
    this.number = number;
    this.path = path;
    this.bytes = bytes;
    this.clockMs = clockMs;
    plannedAtMs = clockMs.getAsLong();
    usedAtMs = Long.MIN_VALUE;
    resumableUntilMs = plannedAtMs + Edition.RETURN_MS;
  }

  void noteMade(PackLabel its) {
    label = its;
    usedAtMs = clockMs.getAsLong();
    resumableUntilMs = usedAtMs;
  }

  void noteDownload() {
    usedAtMs = clockMs.getAsLong();
    resumableUntilMs = usedAtMs + Edition.RETURN_MS;
  }

  /** Whether a follower whose download broke may be back for the rest. */
  boolean mayBeResumed() {
    return clockMs.getAsLong() < resumableUntilMs;
  }

  /** Those that this process has not used come first, in the order in which they were made. */
  static List<StoredPack> leastUsedFirst(List<StoredPack> packs) {
    record Use(StoredPack pack, long atMs) {}
    return packs.stream()
        .map(pack -> new Use(pack, pack.usedAtMs))
        .sorted(Comparator.comparingLong(Use::atMs).thenComparingLong(use -> use.pack.number))
        .map(Use::pack)
        .toList();
  }
}
