package fleetwarm.protocol;

/**
 * A tool that reads a build without using it. It says so by a mark after its cohort, which a node
 * of an earlier release takes for part of the name.
 */
public final class Onlooker {
  private static final String MARK = "\0";

  private Onlooker() {}

  public static String mark(String cohort) {
    return cohort.substring(0, Math.min(cohort.length(), Limits.COHORT_CHARS - 1)) + MARK;
  }

  public static boolean isMarked(String cohort) {
    return cohort.endsWith(MARK);
  }

  public static String unmark(String cohort) {
    return isMarked(cohort) ? cohort.substring(0, cohort.length() - 1) : cohort;
  }
}
