package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The cohorts that have had a follower or a bid at one node within {@link #MEMORY_MS}.
 *
 * @param steadyMs for how long the node has served without a break, up to that time. It can have
 *     missed followers before.
 */
public record Presence(Member member, long steadyMs, List<Cohort> cohorts) implements Answer {
  /** An instance that has lost its node is at another well within this time. */
  public static final int MEMORY_MS = 15_000;

  static final int KIND = 17;

  /**
   * @param agoMs 0 while one is connected, even if it is silent
   */
  public record Cohort(Hash build, String name, long agoMs) {}

  static Presence read(ByteReader in) {
    Presence presence = new Presence(Member.read(in), in.natural(), new ArrayList<>());
    for (int left = in.count(); left > 0; left--) {
      presence.cohorts.add(new Cohort(Hash.read(in), Fields.readCohort(in), in.natural()));
    }
    return presence;
  }

  @Override
  public void write(ByteWriter out) {
    member.write(out.u8(KIND));
    out.unsigned(steadyMs).unsigned(cohorts.size());
    for (Cohort cohort : cohorts) {
      cohort.build.write(out);
      out.string(cohort.name).unsigned(cohort.agoMs);
    }
  }
}
