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
  static final int DOMINANT = HeatMap.WHOLE / 5;

  /** Code stands out with so much more than one and a half times its share in the seeder. */
  private static final int NOTABLE = HeatMap.WHOLE / 25;

  /** Code with this share stands out if it is known to be slow. */
  private static final int NOTICED = HeatMap.WHOLE / 125;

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

  void addAll(Window other) {
    for (Sample sample : other.samples) {
      add(sample);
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

  /** The code with a share that is worth a look, if its own callees count. The hottest is first. */
  List<List<Integer>> noticed() {
    List<Integer> codes = new ArrayList<>(charged);
    LongMap<List<Integer>> ownCallees = ownCallees(codes);
    List<List<Integer>> groups = new ArrayList<>();
    List<Integer> counts = new ArrayList<>();
    for (int code : codes) {
      List<Integer> own = ownCallees.get(code);
      int count = chargesOf(code);
      for (int i = 0; own != null && i < own.size(); i++) {
        count += chargesOf(own.get(i));
      }
      if (count < LEAST_CHARGES || HeatMap.WHOLE * count / size() < NOTICED) {
        continue;
      }
      List<Integer> group = withCallees(code);
      if (own != null) {
        group.addAll(own);
      }
      int at = 0;
      while (at < counts.size() && counts.get(at) >= count) {
        at++;
      }
      counts.add(at, count);
      groups.add(at, group);
    }
    return groups;
  }

  /**
   * For each code, the callees that are too large to inline and hardly run for anyone else. With a
   * profile of this caller's alone they may come out small enough.
   *
   * @param codes gains the callers that have no samples, as each next poll was their callee's
   */
  private LongMap<List<Integer>> ownCallees(List<Integer> codes) {
    LongMap<int[]> calls = new LongMap<>();
    LongMap<List<Integer>> own = new LongMap<>();
    for (Sample sample : samples) {
      if (sample.charged() == 0 || sample.charged() >= sample.compileIds().length) {
        continue;
      }
      int caller = sample.compileIds()[sample.charged()];
      int callee = sample.compileIds()[sample.charged() - 1];
      long pair = (long) caller << Integer.SIZE | callee;
      int[] count = calls.get(pair);
      if (count == null) {
        count = new int[1];
        calls.put(pair, count);
      }
      if (++count[0] == Math.max(LEAST_CHARGES / 2, chargesOf(callee) * 3 / 4)) {
        List<Integer> callees = own.get(caller);
        if (callees == null) {
          callees = new ArrayList<>();
          own.put(caller, callees);
          if (chargesOf(caller) == 0) {
            codes.add(caller);
          }
        }
        callees.add(callee);
      }
    }
    return own;
  }

  private int shareOf(int code) {
    return chargesOf(code) < LEAST_CHARGES ? 0 : HeatMap.WHOLE * chargesOf(code) / size();
  }

  boolean showsAnyOf(List<Integer> group) {
    return !Collections.disjoint(charged, group);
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
