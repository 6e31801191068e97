package fleetwarm.node.serve;

import static fleetwarm.node.serve.Channels.BEAT_MS;

import fleetwarm.protocol.Heartbeat;

/**
 * When polls get their heartbeats. Each poll has a <em>phase</em>, and is due then and at every
 * interval from then. That goes by the clock, as the beats of a busy node drift, and followers
 * count heartbeats.
 *
 * <p>Few followers share one phase, and so one round between the peers. Many are spread over all
 * beats: in one burst their heartbeats would overflow the link's queue, and take the peers' packets
 * with them. Any thread may call it.
 */
final class Rhythm {
  /** With more, rounds are a small part of the work. */
  private static final int FEW_FOLLOWERS = 1_000;

  /** So many polls of a channel share a phase, and so a turn. */
  private static final int POLLS_PER_PHASE = 64;

  private final long commonPhaseMs;
  private volatile boolean isSpread;

  Rhythm(long nowMs) {
    commonPhaseMs = nowMs;
  }

  void noteFollowers(int count) {
    isSpread = count > FEW_FOLLOWERS;
  }

  /** Of a channel's poll, given how many that channel has had. */
  long phaseMs(long channelHash, long polls) {
    long beat =
        Math.floorMod(channelHash + polls / POLLS_PER_PHASE, Heartbeat.INTERVAL_MS / BEAT_MS);
    return commonPhaseMs + (isSpread ? beat * BEAT_MS : 0);
  }

  /** Ends a long poll just before the common phase, so that the next one shares its round. */
  Poll aligned(Poll poll) {
    if (isSpread || poll.follow().waitMs() < Heartbeat.LONGEST_WAIT_MS) {
      return poll;
    }
    long someEndMs = commonPhaseMs - 3 * BEAT_MS / 2;
    long earlierMs = Math.floorMod(poll.deadlineMs() - someEndMs, Heartbeat.INTERVAL_MS);
    return poll.until(poll.deadlineMs() - earlierMs);
  }

  /** The first time after this at which the beat that is nearest to a phase can come. */
  static long nextDueMs(long phaseMs, long afterMs) {
    long earliestMs = phaseMs - BEAT_MS / 2;
    return afterMs
        + Heartbeat.INTERVAL_MS
        - Math.floorMod(afterMs - earliestMs, Heartbeat.INTERVAL_MS);
  }
}
