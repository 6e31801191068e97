package fleetwarm.lab.faults;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a record. Times are Unix microseconds. A start is read before the operation begins
 * and an end after it has ended, so whatever ended before another started did happen before it.
 * Entries go by the numbers of {@link Entries}, and nodes by their place in the list of addresses.
 */
sealed interface Event {
  /** Stands for a node where a client was given all addresses. */
  int ANY_NODE = -1;

  /** Stands for an entry whose bytes are those of no entry that the load can publish. */
  int GARBLED = -1;

  record Begin(long atUs, int nodes) implements Event {}

  /** The load has ended in order, after the audit. */
  record End(long atUs) implements Event {}

  record Publish(long startUs, long endUs, int entry, boolean saved, long epoch) implements Event {}

  /**
   * Asks {@code build} for an entry by its name, or for all entries of its routine.
   *
   * @param partial whether the answer said that there may be more
   * @param problem why there was no answer; null if there was one, even an empty one
   */
  record Fetch(
      long startUs,
      long endUs,
      int node,
      int build,
      int entry,
      boolean byRoutine,
      List<Integer> found,
      boolean partial,
      @Nullable String problem)
      implements Event {}

  /**
   * The life of a client that boots and then follows the feed.
   *
   * @param audit whether it stayed, with all nodes back, until it had all or its patience ran out
   */
  record Follow(
      long startUs, long endUs, int node, int build, boolean audit, List<Delivery> deliveries)
      implements Event {}

  record Delivery(long atUs, List<Integer> entries) {}

  /**
   * A command that drops a build's entries.
   *
   * @param epoch the build's new epoch, or 0 if it failed
   * @param inDoubt whether it failed, and said that it may yet take effect
   */
  record Retire(long startUs, long endUs, int build, long epoch, boolean inDoubt)
      implements Event {}

  /**
   * The life of a real instance.
   *
   * @param failure null if all its answers were the stock JVM's, and it then ended cleanly
   */
  record Replay(
      long startUs,
      long endUs,
      int build,
      String fingerprint,
      long answers,
      long firstAnswerMs,
      long compiled,
      long installed,
      @Nullable String failure)
      implements Event {}

  /**
   * Nodes were out of action: perhaps from {@code startUs}, and surely from {@code struckUs} until
   * {@code endUs}, when the repair began.
   */
  record Fault(long startUs, long struckUs, long endUs, String what, List<Integer> nodes)
      implements Event {}

  /**
   * So many nodes had restarted, with others missing, that they could not rule out an old disk.
   *
   * @param oldDisk whether one of them did have one
   */
  record Doubt(long startUs, long endUs, boolean oldDisk) implements Event {}

  /** Surely no majority was confirmed: all had been killed, and only some started again. */
  record Unconfirmed(long startUs, long endUs) implements Event {}

  /** All links had this round trip. */
  record Slow(long startUs, long endUs, int roundTripMs) implements Event {}

  /** A node's answer to {@code /ready}. Only the first of equal answers in a row is recorded. */
  record Readiness(long atUs, int node, boolean ready) implements Event {}

  /** The recording process itself got no time to run. This explains, and excuses nothing. */
  record Stall(long startUs, long endUs) implements Event {}

  /** The run could not go on as planned, as when a node never came back. */
  record Trouble(long atUs, String what) implements Event {}
}
