package fleetwarm.node.serve;

import fleetwarm.protocol.Census;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Savings;
import java.util.List;
import java.util.Map;

/**
 * What the metrics show beside a node's status.
 *
 * @param packHeapBytes an estimate of the heap that packs, feeds and reports hold
 * @param publishBytesPerSecond the rate at which publishes are let in
 * @param services of the followed builds, by their followers' keys
 * @param builds all of them, also those that the status has no room for
 */
public record Gauges(
    long packHeapBytes,
    long packFileBytes,
    long freeBytes,
    long diskQuotaBytes,
    long publishBytesPerSecond,
    Fullness fullness,
    List<Census.Group> followers,
    Map<Hash, String> services,
    Savings savings,
    List<Size> builds) {
  /** What one build holds. Notes do not count as entries. */
  public record Size(Hash fingerprint, long entries, long bytes) {}
}
