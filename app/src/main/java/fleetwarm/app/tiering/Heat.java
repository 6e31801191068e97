package fleetwarm.app.tiering;

import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.model.Routine;

/** How much a unit has been interpreted, and when the interpreter is to report on it next. */
final class Heat {
  /** How many calls, or backward jumps, the interpreter makes between two reports. */
  private static final int CALLS_PER_REPORT = 8;

  private static final int JUMPS_PER_REPORT = 64;

  /** This many backward jumps warm a routine as much as one call. */
  private static final int JUMPS_PER_CALL = 8;

  /** A routine that callers have inlined must be this much hotter to get code of its own. */
  private static final int INLINED_FACTOR = 8;

  private static final int MAX_DEGREES = Integer.MAX_VALUE / 2;

  private final Routine routine;
  private final boolean isLoop;
  private final Thresholds thresholds;

  /** Interpreted calls, or for a loop backward jumps, since it last had code. */
  private int degrees;

  /** The same, since {@link #takeRecent}. */
  private long recent;

  /** How many calls and jumps the interpreter was told to let pass. */
  private int callsGranted;

  private int jumpsGranted;

  /** Whether compiled callers have inlined it, so that its heat may be about to stop growing. */
  private boolean inlined;

  Heat(Routine routine, int loopPc, Thresholds thresholds) {
    this.routine = routine;
    this.isLoop = loopPc != Code.CALL_ENTRY;
    this.thresholds = thresholds;
  }

  /** Takes a report of calls. In a crowd the first few come singly: a turn may come with any. */
  void countCalls(boolean inCrowd) {
    add(callsGranted + 1);
    int step = Math.min(CALLS_PER_REPORT, thresholds.hotCalls());
    callsGranted = inCrowd && degrees < step ? 0 : step - 1;
    routine.callsUntilAttention = callsGranted;
  }

  /** Takes a report of this routine's jumps, the last of which was in {@code loop}. */
  void countJumps(Heat loop, boolean routineHasCode) {
    loop.add(jumpsGranted + 1);
    add(routineHasCode ? 0 : jumpsGranted / JUMPS_PER_CALL);
  }

  void grantJumps(boolean loopHasCode) {
    jumpsGranted = loopHasCode ? 0 : Math.min(JUMPS_PER_REPORT, thresholds.hotJumps()) - 1;
    routine.jumpsUntilAttention = jumpsGranted;
  }

  /** Has the interpreter report the routine's next call. Loops report often enough. */
  void askForAttention() {
    if (!isLoop) {
      callsGranted -= Math.max(0, routine.callsUntilAttention);
      routine.callsUntilAttention = 0;
    }
  }

  void reset() {
    degrees = 0;
  }

  void markInlined() {
    inlined = true;
  }

  boolean isInlined() {
    return inlined;
  }

  int degrees() {
    return degrees;
  }

  long takeRecent() {
    long taken = recent;
    recent = 0;
    return taken;
  }

  boolean isHot() {
    return degrees >= hotDegrees();
  }

  /** Its heat as a share of what makes it hot. */
  double warmth() {
    return (double) degrees / hotDegrees();
  }

  private long hotDegrees() {
    return isLoop
        ? thresholds.hotJumps()
        : (long) thresholds.hotCalls() * (inlined ? INLINED_FACTOR : 1);
  }

  private void add(int more) {
    degrees = Math.min(degrees + more, MAX_DEGREES);
    recent += more;
  }
}
