package fleetwarm.client;

import fleetwarm.protocol.Received;
import java.util.List;

/** Takes what the cache supplies. It is called on the client's threads, one call at a time. */
public interface Receiver {
  /**
   * Entries of one segment of the pack, one batch of the feed, or one routine that was asked for.
   * None is of another build, published by this client, or a variant that came before. A routine's
   * variants in the pack come best first. Return quickly: the download waits meanwhile.
   */
  void received(List<Received> entries);

  /** The boot pack is complete, or known to be empty. Called at most once. */
  default void booted() {}

  /**
   * Called after every answer from the cache, the boot pack first, with an estimate of the most
   * instances of this build and cohort that have run at one time with this one. It is at least 1.
   */
  default void crowd(int instances) {}

  /** Called when it is first known whether the cache answers, and whenever that changes. */
  default void reachable(boolean reachable) {}
}
