package fleetwarm.node.serve;

import fleetwarm.protocol.BuildName;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Savings;
import fleetwarm.protocol.Scope;
import java.util.List;
import java.util.Map;

/**
 * What the metrics show beside a node's status.
 *
 * @param packHeapBytes an estimate of the heap that packs, feeds and reports hold
 * @param publishBytesPerSecond the rate at which publishes are let in
 * @param services of the followed builds, by their followers' keys
 * @param builds how many have code
 * @param entries of code; notes do not count
 * @param serviceBytes what each service with a key of its own has stored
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
    long builds,
    long entries,
    Map<String, Long> serviceBytes) {
  /** The label of a build's service, or the empty string. */
  public static String serviceOf(NodeStatus.Build build) {
    return Scope.ownerOf(build.fingerprint()).isEmpty()
        ? build.notes().names().stream().map(BuildName::stemOf).findFirst().orElse("")
        : build.service();
  }
}
