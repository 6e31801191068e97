package fleetwarm.client;

/**
 * What a client has done so far.
 *
 * @param reachable whether a node is serving this client
 * @param problem why the last request failed, in words for the user; empty if none has
 * @param received entries handed to the {@link Receiver}
 * @param malformed answers that were thrown away: garbage, badly sealed, or of another build
 * @param packBytes bytes of segments read until the boot pack was complete
 * @param feedBytes bytes of segments read after that
 * @param bootNs from the start to the complete boot pack; 0 before
 * @param requests requests for the pack or the feed, hedges and retries included
 * @param queued publishes that are waiting or on their way
 * @param saved publishes that a majority has stored
 * @param refused publishes past a limit, the queue's bound or the cache's quota
 * @param withdrawn publishes that the caller took back
 * @param publishNs the sum over saved publishes of the time from the call until saved
 */
public record Counters(
    boolean reachable,
    String problem,
    long received,
    long malformed,
    long packBytes,
    long feedBytes,
    long bootNs,
    long requests,
    long queued,
    long saved,
    long refused,
    long withdrawn,
    long publishNs) {}
