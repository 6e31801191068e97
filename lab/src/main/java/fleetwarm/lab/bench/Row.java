package fleetwarm.lab.bench;

import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** One figure of a {@link Table}. */
record Row(String name, int decimals, ToDoubleFunction<Timed> figure) {
  private static final Row LOST = new Row("lost capacity (s)", 3, run -> run.start().lostSeconds());
  private static final Row TO_FULL_SPEED =
      new Row("time to full speed (s)", 2, run -> run.start().secondsToFullSpeed());
  private static final Row FIRST_ANSWER =
      new Row("first answer (s)", 2, run -> run.outcome().curve().secondsToFirstAnswer());
  private static final Row STEADY_SPEED =
      new Row("steady speed (requests/s)", 0, run -> run.outcome().curve().steadySpeed());
  private static final Row RESIDENT =
      new Row("peak resident (MB)", 0, run -> run.outcome().peakResidentMb());
  private static final Row CHECKED =
      new Row("answers checked", 0, run -> (double) run.outcome().answersChecked());
  private static final List<Row> ENTRIES =
      List.of(
          statistic("entries received", "entries_received"),
          statistic("  installed", "installed_from_cache"),
          statistic("  waiting", "waiting"),
          statistic("  rejected", "rejected"),
          statistic("invalidated", "invalidated"),
          statistic("validation CPU (ms)", "validation_cpu_ms"));

  static List<Row> ofSmallRuntime() {
    return join(
        List.of(
            LOST,
            new Row(
                "  by the earlier full speed",
                3,
                run -> run.outcome().curve().start(run.earlierFullSpeed()).lostSeconds()),
            TO_FULL_SPEED,
            FIRST_ANSWER,
            STEADY_SPEED,
            new Row("  side by side (% of full)", 1, run -> 100 * run.shareOfFullSpeed()),
            statistic("compiled locally", "compiled_locally"),
            statistic("compile CPU (ms)", "compile_cpu_ms")),
        List.of(
            statistic("claims in all", "claims_covered"),
            statistic("claims distinct", "claims_distinct"),
            statistic("pack bytes", "pack_bytes"),
            RESIDENT,
            CHECKED));
  }

  static List<Row> ofStockJvm(int seconds) {
    return join(
        List.of(
            LOST,
            new Row("  by its own steady speed", 3, Timed::lostByOwnSpeed),
            new Row("  uncorrected", 3, Timed::lostUncorrected),
            TO_FULL_SPEED,
            FIRST_ANSWER,
            new Row("requests in " + seconds + " s", 0, run -> run.servedIn(seconds)),
            new Row("  projected to 600 s", 0, run -> run.servedIn(600)),
            STEADY_SPEED,
            new Row("  % of full speed", 1, run -> 100 * run.shareOfFullSpeed()),
            new Row("C2's CPU (s)", 2, run -> run.outcome().cpuSeconds("C2 ")),
            new Row("C1's CPU (s)", 2, run -> run.outcome().cpuSeconds("C1 ")),
            new Row(
                "cores that it had, on average",
                2,
                run -> run.outcome().cpuSeconds("") / run.uncorrected().lengthSeconds())),
        List.of(RESIDENT, CHECKED));
  }

  private static List<Row> join(List<Row> beforeEntries, List<Row> afterEntries) {
    return Stream.of(beforeEntries, ENTRIES, afterEntries).flatMap(List::stream).toList();
  }

  private static Row statistic(String name, String key) {
    return new Row(name, 0, run -> run.outcome().statistic(key));
  }
}
