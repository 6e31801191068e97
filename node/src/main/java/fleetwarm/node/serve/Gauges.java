package fleetwarm.node.serve;

import fleetwarm.protocol.Census;
import java.util.List;

/**
 * What the metrics show beside a node's status.
 *
 * @param packHeapBytes an estimate of the heap that packs, feeds and reports hold
 */
public record Gauges(
    long packHeapBytes,
    long packFileBytes,
    long freeBytes,
    long diskQuotaBytes,
    Fullness fullness,
    List<Census.Group> followers) {}
