package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.heat.HeatMap;
import fleetwarm.hotspot.heat.Sample;
import fleetwarm.hotspot.vm.LongMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The samples of a few seconds, and the code that stands out in them. Code goes by its number. */
final class Window {
  /** However slow code is that has less of the time, it alone leaves a service at 80%. */
  private static final int DOMINANT = HeatMap.WHOLE / 5;

  /** Code stands out with so much more than one and a half times its share in the seeder. */
  private static final int NOTABLE = HeatMap.WHOLE / 25;

  /** Code with this share stands out if it is known to be slow. */
  private static final int NOTICED = HeatMap.WHOLE / 50;

  /** Fewer may be chance. */
  private static final int LEAST_CHARGES = 8;

  private final List<Sample> samples = new ArrayList<>();
  private final LongMap<int[]> charges = new LongMap<>();
  private final List<Integer> charged = new ArrayList<>();

  void add(Sample sample) {
    samples.add(sample);
    for (int frame = 0; frame < sample.compileIds().length; frame++) {
      if (sample.charges(frame)) {
        int code = sample.compileIds()[frame];
        int[] count = charges.get(code);
        if (count == null) {
          count = new int[1];
          charges.put(code, count);
          charged.add(code);
        }
        count[0]++;
      }
    }
  }

  int size() {
    return samples.size();
  }

  List<Integer> charged() {
    return charged;
  }

  int chargesOf(int code) {
    int[] count = charges.get(code);
    return count == null ? 0 : count[0];
  }

  /** Takes the code that stands out over several windows. */
  List<Integer> suspects(Holdings shared, List<Integer> excessive) {
    List<Integer> suspects = new ArrayList<>();
    for (int code : charged) {
      int share = shareOf(code);
      if (share >= DOMINANT
          || excessive.contains(code)
          || (share >= NOTABLE && share >= NOTABLE + shared.seedersShareOf(code) * 3 / 2)) {
        suspects.add(code);
      }
    }
    // Code that C2 made here could not inline a shared callee, and is of no use until it has.
    List<Integer> callers = new ArrayList<>();
    for (int code : charged) {
      if ((shareOf(code) >= NOTABLE || isMainCallerOfAny(code, excessive))
          && !suspects.contains(code)
          && shared.seedersShareOf(code) == HeatMap.WHOLE
          && !Collections.disjoint(withCallees(code), suspects)) {
        callers.add(code);
      }
    }
    suspects.addAll(callers);
    return suspects;
  }

  private boolean isMainCallerOfAny(int caller, List<Integer> callees) {
    for (int callee : callees) {
      int calls = 0;
      for (Sample sample : samples) {
        int[] frames = sample.compileIds();
        for (int frame = 1; frame < frames.length; frame++) {
          calls += frames[frame] == caller && frames[frame - 1] == callee ? 1 : 0;
        }
      }
      if (2 * calls > chargesOf(callee)) {
        return true;
      }
    }
    return false;
  }

  /** The code whose {@link Handicaps} are worth a look. */
  List<Integer> noticed() {
    List<Integer> noticed = new ArrayList<>();
    for (int code : charged) {
      if (shareOf(code) >= NOTICED) {
        noticed.add(code);
      }
    }
    return noticed;
  }

  private int shareOf(int code) {
    return chargesOf(code) < LEAST_CHARGES ? 0 : HeatMap.WHOLE * chargesOf(code) / size();
  }

  /** Tells whether any of this code was seen in two frames at once. */
  boolean showsRecursionIn(List<Integer> group) {
    for (Sample sample : samples) {
      int[] frames = sample.compileIds();
      for (int outer = 1; outer < frames.length; outer++) {
        for (int inner = 0; inner < outer; inner++) {
          if (frames[inner] == frames[outer] && group.contains(frames[inner])) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** The code itself, and what it was seen to call that C2 could inline. */
  List<Integer> withCallees(int code) {
    List<Integer> group = new ArrayList<>();
    group.add(code);
    for (Sample sample : samples) {
      boolean isInside = false;
      for (int frame = sample.compileIds().length - 1; frame >= 0; frame--) {
        int each = sample.compileIds()[frame];
        isInside |= each == code && frame < sample.charged();
        if (isInside && !group.contains(each)) {
          group.add(each);
        }
      }
    }
    return group;
  }
}
