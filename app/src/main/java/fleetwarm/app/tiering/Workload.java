package fleetwarm.app.tiering;

import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.model.LinkedCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Estimates what share of the guest's recent work was in routines whose code the cache has. A call
 * counts by the length of its code, and an interpreted one several times over.
 */
final class Workload {
  /** About how much longer the interpreter takes for an instruction. */
  private static final int INTERPRETER_FACTOR = 8;

  /** Fewer calls than this say too little, and are kept for a longer window. */
  private static final long MIN_CALLS = 1_000;

  private final List<Unit> units = new ArrayList<>();

  // By the index of a unit: its code's count of entries, and its work in the open and the last
  // window.
  private int[] entries = new int[0];
  private long[] open = new long[0];
  private long[] last = new long[0];
  private long calls;

  void add(Unit unit) {
    units.add(unit);
  }

  List<Unit> units() {
    return units;
  }

  /** Returns the share from 0 to 1, or -1 if there has been too little work to tell. */
  double savedShare() {
    gather();
    if (calls >= MIN_CALLS) {
      last = open;
      open = new long[0];
      calls = 0;
    }
    double all = 0;
    double saved = 0;
    for (int i = 0; i < last.length; i++) {
      Unit unit = units.get(i);
      if (last[i] > 0 && counts(unit)) {
        all += (double) last[i];
        saved += unit.slot.isSaved() ? (double) last[i] : 0;
      }
    }
    return all == 0 ? -1 : saved / all;
  }

  /** What cannot be compiled is left out, and so is what runs in its callers' code. */
  private static boolean counts(Unit unit) {
    return unit.linked() != null
        || !(unit.compiles.isUncompilable()
            || unit.heat.isInlined()
            || unit.loopPc != Code.CALL_ENTRY);
  }

  private void gather() {
    entries = Arrays.copyOf(entries, units.size());
    open = Arrays.copyOf(open, units.size());
    for (int i = 0; i < units.size(); i++) {
      Unit unit = units.get(i);
      LinkedCode linked = unit.linked();
      long interpreted = unit.heat.takeRecent();
      open[i] += interpreted * unit.routine.bytecodeSize() * INTERPRETER_FACTOR;
      calls += interpreted;
      if (linked != null) {
        int entered = Math.max(0, linked.entries - entries[i]); // Newer code counts from zero.
        open[i] += (long) entered * linked.words.length;
        calls += entered;
      }
      entries[i] = linked == null ? 0 : linked.entries;
    }
  }
}
