package fleetwarm.client;

/**
 * What a follower has seen of all nodes being late, as they are behind full links. A hedge then
 * gains nothing, and a fleet's hedges keep the links full. Nor do late nodes send heartbeats. So it
 * makes short polls on the connection that it has, and sits out the lag of a few.
 *
 * <p>It does so only after one node more than a minority has been late, and so a sound one. The
 * first prompt answer ends it. It belongs to one thread.
 */
final class Caution {
  private static final long MS = 1_000_000;
  private static final long PROMPT_NS = 200 * MS;
  private static final long MOST_NS = 4_000 * MS;
  private static final int ROUND_TRIPS = 4;

  /** After so many it asks the other nodes again. */
  private static final int PATIENT_POLLS = 4;

  private int lagMs;
  private int patientPolls;

  /** Takes a race that has just been won or lost. */
  void note(Race race, long nowNs) {
    long linksNs = ROUND_TRIPS * race.nodes.roundTripNs();
    long lateNs = race.latenessNs(nowNs) - linksNs;
    boolean areAllLate = race.soundNodesTimeNs(nowNs) - linksNs >= PROMPT_NS;
    boolean holds = lateNs >= PROMPT_NS && (areAllLate || lagMs > 0);
    lagMs = holds ? (int) (Math.min(lateNs, MOST_NS) / MS) : 0;
    patientPolls = !holds ? 0 : areAllLate ? PATIENT_POLLS : Math.max(0, patientPolls - 1);
  }

  /** How late the last answer was; 0 unless it is cautious. */
  int lagMs() {
    return lagMs;
  }

  /** How late the next poll may be before other nodes are asked. */
  int slackMs() {
    return patientPolls > 0 ? 2 * lagMs : 0;
  }

  /** Whether the next poll should name no wait, to tell at once if that was only an outage. */
  boolean isNew() {
    return patientPolls == PATIENT_POLLS;
  }
}
