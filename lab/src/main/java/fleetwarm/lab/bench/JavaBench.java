package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.measure.Gauge;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Patience;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The timed starts of a benchmark on the stock JVM, and their figures. */
final class JavaBench {
  enum Start {
    PLAIN("plain JDK 25"),
    AOT("AOT cache"),
    WARM("warm");

    private final String column;

    Start(String column) {
      this.column = column;
    }
  }

  interface Launch {
    Instance start() throws IOException;
  }

  private static final int SIDE_BY_SIDE_S = 10;
  private static final double LEAST_CPU_SHOWN_S = 0.05;

  private final Gauge gauge;
  private final Patience patience;
  private final Path keptFullSpeed;
  private final Launch plain;
  private final Map<Start, Launch> others;
  private final Table table;
  private @Nullable FullSpeed reference;
  private boolean plainWasCutShort;

  JavaBench(
      Gauge gauge, Patience patience, Path keptFullSpeed, Launch plain, Map<Start, Launch> others) {
    this.gauge = gauge;
    this.patience = patience;
    this.keptFullSpeed = keptFullSpeed;
    this.plain = plain;
    this.others = others;
    table =
        new Table(
            Row.ofStockJvm((int) patience.leastSeconds()),
            Start.PLAIN.column,
            Start.AOT.column,
            Start.WARM.column);
  }

  /** A long plain run, and then each other start, which ends beside it. */
  void timeBesidePlain() throws IOException, InterruptedException {
    timeBesidePlain(others);
  }

  /** Each start for a fixed time. Plain {@code java} runs only if no full speed was kept. */
  void timeQuickly() throws IOException, InterruptedException {
    if (reference == null) {
      reference =
          Files.exists(keptFullSpeed) ? FullSpeed.read(keptFullSpeed) : timeBesidePlain(Map.of());
    }
    FullSpeed full = reference;
    var brief = new Patience(patience.leastSeconds(), patience.leastSeconds(), patience.progress());
    for (Map.Entry<Start, Launch> other : others.entrySet()) {
      Instance instance = other.getValue().start();
      brief.awaitSteady(other.getKey().column, instance);
      add(other.getKey(), full.judge(instance.finish().orThrow(), gauge), instance);
    }
  }

  void report() {
    table.print(System.out);
    if (plainWasCutShort) {
      System.out.println("Plain java still compiled at --most-seconds, so full speed is too low.");
    }
    double warm = table.medianLostSeconds(Start.WARM.column);
    double cold = table.medianLostSeconds(Start.PLAIN.column);
    if (Double.isNaN(cold) && reference != null) {
      compare(Start.PLAIN.column + " (kept)", reference.lostSeconds(), warm);
    }
    compare(Start.PLAIN.column, cold, warm);
    compare(Start.AOT.column, table.medianLostSeconds(Start.AOT.column), warm);
    compare(Start.WARM.column, warm, Double.NaN);
  }

  private FullSpeed timeBesidePlain(Map<Start, Launch> launches)
      throws IOException, InterruptedException {
    Instance cold = plain.start();
    var yardstick = new Yardstick(Start.PLAIN.column, cold, patience, SIDE_BY_SIDE_S);
    FullSpeed full = FullSpeed.of(yardstick.curve(), gauge);
    if (yardstick.curve().lengthSeconds() >= patience.mostSeconds()) {
      plainWasCutShort = true;
    } else {
      full.write(keptFullSpeed);
    }
    FullSpeed first = reference == null ? full : reference;
    reference = first;
    for (Map.Entry<Start, Launch> other : launches.entrySet()) {
      Instance instance = other.getValue().start();
      // On a large service C2 can idle while methods creep up to their thresholds.
      double least =
          other.getKey() == Start.AOT ? yardstick.curve().lengthSeconds() : patience.leastSeconds();
      Timed run =
          yardstick.time(
              other.getKey().column,
              instance,
              new Patience(least, patience.mostSeconds(), patience.progress()));
      add(other.getKey(), run.corrected(gauge, first), instance);
    }
    add(Start.PLAIN, yardstick.finish().corrected(gauge, first), cold);
    return full;
  }

  private void add(Start start, Timed run, Instance instance) throws IOException {
    table.add(start.column, run);
    TextPlot.print(System.out, run, run.outcome().curve().lengthSeconds());
    String threads =
        run.outcome().cpuSecondsByThread().entrySet().stream()
            .filter(thread -> thread.getValue() >= LEAST_CPU_SHOWN_S)
            .map(thread -> thread.getKey() + " " + format(thread.getValue(), 2))
            .collect(Collectors.joining(", "));
    System.out.printf(
        "  CPU seconds in a run of %s: %s%n",
        format(run.uncorrected().lengthSeconds(), 0), threads);
    if (start == Start.WARM) {
      System.out.println("  " + run.outcome().statistics());
      instance
          .messages()
          .lines()
          .filter(line -> line.startsWith("fleetwarm"))
          .forEach(line -> System.out.println("  " + line));
    }
  }

  private static void compare(String name, double lost, double warm) {
    if (!Double.isNaN(lost)) {
      String ratio = Double.isFinite(warm) ? ", " + format(lost / warm, 1) + " times the warm" : "";
      System.out.printf("%s lost capacity: %s s%s%n", name, format(lost, 3), ratio);
    }
  }
}
