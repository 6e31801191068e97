package fleetwarm.client;

import fleetwarm.protocol.Received;
import java.util.List;

/**
 * Takes what the cache supplies. It is called on the client's threads, one call at a time. What it
 * throws is counted and passed to {@link #warn}, and the client carries on.
 */
public interface Receiver {
  /**
   * Entries of one segment of the pack, one batch of the feed, or one routine that was asked for.
   * None is of another build, published by this client, or one of the last 65,536 variants that
   * came and were not forgotten. A routine's variants in the pack come best first. Return quickly:
   * the download waits meanwhile.
   */
  void received(List<Received> entries);

  /**
   * An entry of this routine was left out, as its claims would pass the client's budget. {@link
   * CacheClient#requestVariants} may get it.
   */
  default void left(String routine) {}

  /** The boot pack is complete, or known to be empty. Called at most once. */
  default void booted() {}

  /**
   * The boot pack had no entries, and this clause says how the configuration's traits differ from
   * those of the nearest seeded build. Called at most once, and never without traits.
   */
  default void unseeded(String difference) {}

  /**
   * Called after every answer from the cache, the boot pack first, with an estimate of how many
   * instances of this build and cohort are running. It is at least 1.
   */
  default void crowd(int instances) {}

  /** Called when it is first known whether the cache answers, and whenever that changes. */
  default void reachable(boolean reachable) {}

  /**
   * An operator has revoked the build's code, for good. Nothing more is delivered or published.
   * Stop running all that was received, and then call {@link CacheClient#reportRevoked}. Called at
   * most once.
   */
  default void revoked() {}

  /** The client could not get its configuration, and will do nothing. No other call follows. */
  default void unavailable(String why) {
    warn("running without the cache: " + why);
  }

  /**
   * Takes a line for the log: the cache is full or has room again, the addresses name a minority of
   * it, or one of the client's threads has met an exception.
   */
  default void warn(String message) {
    Log.over(System.err).println("fleetwarm: " + message);
  }
}
