package fleetwarm.node.serve;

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
    Fullness fullness) {}
