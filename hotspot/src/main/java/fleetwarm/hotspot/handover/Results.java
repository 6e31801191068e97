package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.heat.HeatMap;
import java.util.ArrayList;
import java.util.List;

/** Finds out whether a method takes less of the time since it was handed over. */
final class Results {
  /** It is judged once its old code would have had so many samples. */
  private static final int ENOUGH_CHARGES = 24;

  /** It has gained if it has under so many percent of those. */
  private static final int GAIN_PERCENT = 75;

  /** Its share is that from before, and the counts are from after. */
  private record Trial(long method, int share, int samples, int charges) {}

  private List<Trial> open = new ArrayList<>();
  private int inVain;

  /** Takes the id of a method that has just been handed over, and its share of the time. */
  void watch(long method, int share) {
    open.add(new Trial(method, share, 0, 0));
  }

  /** A window counts for a method only if that has C2's code again. */
  void add(Window window, Holdings holdings) {
    List<Trial> before = open;
    open = new ArrayList<>();
    for (Trial trial : before) {
      int code = holdings.optimizedCodeOf(trial.method);
      int samples = trial.samples + (code == 0 ? 0 : window.size());
      int charges = trial.charges + window.chargesOf(code);
      int withOldCode = trial.share * samples / HeatMap.WHOLE;
      if (withOldCode < ENOUGH_CHARGES) {
        open.add(new Trial(trial.method, trial.share, samples, charges));
      } else if (100 * charges >= GAIN_PERCENT * withOldCode) {
        inVain++;
      }
    }
  }

  /** The hand-overs that have gained nothing, or too little to be seen. */
  int inVain() {
    return inVain;
  }
}
