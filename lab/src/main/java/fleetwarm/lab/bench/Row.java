package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** One figure of a {@link Table}. NaN means that it was not measured. */
record Row(String name, int decimals, ToDoubleFunction<Judged> figure) {
  static final Row LOST = new Row("lost capacity (s)", 2, it -> it.start().lostSeconds());
  static final Row LOST_BY_OWN_SPEED =
      new Row("  by its own steady speed", 2, it -> it.startByOwnSpeed().lostSeconds());
  static final Row STEADY_SPEED =
      new Row("steady speed (requests/s)", 0, it -> it.run().curve().steadySpeed());
  static final Row C2 =
      new Row("C2's CPU in the whole run (s)", 2, it -> it.cpuSeconds(Threads.C2));
  static final Row RESIDENT = new Row("resident (MB)", 0, it -> it.run().residentMb());
  static final Row LIVE_HEAP = new Row("live heap (MB)", 1, it -> it.run().liveHeapMb());

  /** Those that mean something also after a start whose compilers had other cores. */
  static List<Row> ofSteadyState() {
    return List.of(STEADY_SPEED, C2, RESIDENT, LIVE_HEAP);
  }

  static List<Row> all() {
    List<Row> rows = new ArrayList<>(List.of(LOST, LOST_BY_OWN_SPEED));
    rows.add(new Row("  uncorrected", 2, it -> it.startUncorrected().lostSeconds()));
    for (Threads kind : Threads.values()) {
      rows.add(new Row("  CPU lost to " + kind, 2, it -> it.lostTo(kind)));
    }
    rows.addAll(
        List.of(
            new Row("time to full speed (s)", 2, it -> it.start().secondsToFullSpeed()),
            new Row("first answer (s)", 2, it -> it.run().curve().secondsToFirstAnswer()),
            new Row("length of the run (s)", 0, it -> it.run().curve().lengthSeconds()),
            new Row(
                "  taken by other processes (%)", 0, it -> 100 * it.run().timeline().takenShare()),
            STEADY_SPEED,
            C2,
            new Row("our CPU in the whole run (s)", 2, it -> it.cpuSeconds(Threads.OURS)),
            RESIDENT,
            new Row("  at its peak", 0, it -> it.run().outcome().peakResidentMb()),
            LIVE_HEAP,
            statistic("compiled locally", "compiled_locally"),
            statistic("entries received", "entries_received"),
            statistic("  installed", "installed_from_cache"),
            statistic("  waiting", "waiting"),
            statistic("  rejected", "rejected"),
            statistic("invalidated", "invalidated"),
            statistic("validation CPU (ms)", "validation_cpu_ms"),
            statistic("pack bytes", "pack_bytes"),
            new Row("answers checked", 0, it -> (double) it.run().outcome().answersChecked())));
    return rows;
  }

  private static Row statistic(String name, String key) {
    return new Row(name, 0, it -> it.run().outcome().statistic(key));
  }
}
