package fleetwarm.client;

import java.util.Map;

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
 * @param queued publishes that are held, waiting or on their way
 * @param saved publishes that a majority has stored
 * @param refused publishes past a limit or the outbox's bound, and those that a full cache sent
 *     back to wait
 * @param withdrawn publishes that the caller took back
 * @param publishNs the sum over saved publishes of the time from when they were due until saved
 * @param left entries that were not delivered, as their claims would pass the catalog's budget
 * @param failures throwables that the client's threads survived, such as a {@link Receiver}'s
 * @param full whether publishes are waiting for room in the cache
 * @param minority whether the addresses name no majority of the nodes
 * @param partial whether the pack may lack saved entries, and no poll has brought them since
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
    long publishNs,
    long left,
    long failures,
    boolean full,
    boolean minority,
    boolean partial) {
  /** Adds them under the names that {@code --stats} gives them. */
  public void addTo(Map<String, Number> statistics) {
    statistics.put("published_saved", saved);
    statistics.put("published_refused", refused);
    statistics.put("publishes_queued", queued);
    statistics.put("publish_ms", publishNs / 1e6);
    statistics.put("cache_reachable", reachable ? 1 : 0);
    statistics.put("cache_full", full ? 1 : 0);
    statistics.put("cache_minority", minority ? 1 : 0);
    statistics.put("cache_answers_refused", malformed);
    statistics.put("cache_client_failures", failures);
    statistics.put("entries_left", left);
    statistics.put("bytes_received", packBytes + feedBytes);
    statistics.put("pack_bytes", packBytes);
    statistics.put("pack_partial", partial ? 1 : 0);
    statistics.put("pack_fetch_ms", bootNs / 1e6);
  }
}
