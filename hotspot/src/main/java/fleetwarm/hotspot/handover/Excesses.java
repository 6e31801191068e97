package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.heat.HeatMap;
import fleetwarm.hotspot.vm.LongMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds shared code that takes several times its seeder's share, even if one window has too few
 * samples of it to tell. Each code has a sum of its samples beyond twice that share, which never
 * falls below 0. Chance does not take such a sum far, and a real excess makes it grow without end.
 */
final class Excesses {
  private static final int TIMES = 2;

  /** So much of the time is never an excess. A heat map rounds down, and has its own chance. */
  private static final int SLACK = HeatMap.WHOLE / 250;

  /** In samples. */
  private static final int PROOF = 12;

  private static final int MOST_DOUBLINGS = 4;

  private record Excess(int code, int sum) {}

  private List<Excess> open = List.of();

  /**
   * Gives the code whose excess is proven, and has grown in this window.
   *
   * @param inVain each hand-over that has gained nothing doubles the slack
   */
  List<Integer> add(Window window, Holdings shared, int inVain) {
    List<Excess> all = new ArrayList<>(open);
    LongMap<Boolean> isOpen = new LongMap<>();
    for (Excess excess : open) {
      isOpen.put(excess.code, true);
    }
    for (int code : window.charged()) {
      if (isOpen.get(code) == null) {
        all.add(new Excess(code, 0));
      }
    }
    open = new ArrayList<>();
    List<Integer> proven = new ArrayList<>();
    int slack = SLACK << Math.min(inVain, MOST_DOUBLINGS);
    for (Excess excess : all) {
      int more = HeatMap.WHOLE * window.chargesOf(excess.code) - slack * window.size();
      if (excess.sum + more > 0) {
        more -= TIMES * shared.seedersShareOf(excess.code) * window.size();
      }
      int sum = Math.min(excess.sum + more, PROOF * HeatMap.WHOLE);
      if (sum > 0) {
        open.add(new Excess(excess.code, sum));
      }
      if (sum == PROOF * HeatMap.WHOLE && more > 0) {
        proven.add(excess.code);
      }
    }
    return proven;
  }
}
