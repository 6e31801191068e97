package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;

/**
 * What one instance has measured of itself. It holds only numbers, and replaces the instance's
 * earlier ones.
 *
 * @param id drawn by the instance
 * @param kind equal among instances that have the same cohort and unit of work
 * @param lostMs the CPU time that its start took beyond what that work takes once settled. A boot
 *     that writes much can make it negative, but does the same to the controls'.
 */
public record Measurement(long id, Group group, long kind, long ageMs, long lostMs, Window window) {
  private static final long SHORTEST_WINDOW_MS = 5_000;
  private static final long MOST_SHORTEST_WINDOWS = 64;

  /** The order is part of the format. */
  public enum Group {
    /** It takes all the shared code that it can. */
    WARM,
    /** It was drawn to take none. */
    CONTROL,
    SEEDER,
    /** An instance of 160ad050 that began as a warm one, and gives up its code. */
    HANDING_OVER
  }

  /**
   * The latest stretch of an instance's life.
   *
   * @param work in requests, or in bytes written
   * @param isSettled whether the instance had work, and its compilers had all but none
   */
  public record Window(long lengthMs, long cpuMs, long work, boolean isSettled) {}

  /** How long after a measurement at this age the next one comes. It only ever doubles. */
  public static long gapMsAt(long ageMs) {
    long windows = Math.min(Math.max(ageMs / 4 / SHORTEST_WINDOW_MS, 1), MOST_SHORTEST_WINDOWS);
    return SHORTEST_WINDOW_MS * Long.highestOneBit(windows);
  }

  /** One that hands over also counts as warm, since all that it loses is shared code's doing. */
  public boolean countsAs(Group wanted) {
    return group == wanted || (wanted == Group.WARM && group == Group.HANDING_OVER);
  }

  static Measurement read(ByteReader in) {
    Group[] groups = Group.values();
    return new Measurement(
        in.unsigned(),
        groups[in.below(groups.length)],
        in.unsigned(),
        in.natural(),
        in.signed(),
        new Window(in.natural(), in.natural(), in.natural(), Fields.readFlag(in)));
  }

  void write(ByteWriter out) {
    out.unsigned(id).unsigned(group.ordinal()).unsigned(kind).unsigned(ageMs).signed(lostMs);
    out.unsigned(window.lengthMs).unsigned(window.cpuMs).unsigned(window.work);
    Fields.writeFlag(out, window.isSettled);
  }
}
