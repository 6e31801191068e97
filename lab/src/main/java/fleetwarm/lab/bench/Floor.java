package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;
import static java.util.Objects.requireNonNull;

import com.google.gson.Gson;
import fleetwarm.lab.measure.Curve;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.measure.Threads;
import fleetwarm.lab.measure.Timeline;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What a start would lose with no JIT, interpreter or claims, in seconds. It is worked out from a
 * warm start that Linux's {@code perf} samples. Java code counts as free, even the boot's own.
 *
 * @param vmAndKernel what the service's threads spend outside Java code beyond their steady need:
 *     starting the JVM, loading and linking classes, page faults
 * @param collector likewise beyond its steady need
 */
public record Floor(double vmAndKernel, double collector, double installs) {
  /** Assumed, for copying and registering one method's code. */
  private static final double INSTALL_S = 40e-6;

  private static final int SAMPLES_A_SECOND = 997;
  private static final int PERF_STARTS_MS = 1_500;
  private static final Pattern SAMPLE =
      Pattern.compile("\\s*(.+?)\\s+([0-9.]+):\\s+[0-9a-f]+ \\((.*)\\)");

  /** Samples in the warm-up, and in the steady state. */
  private static final class Count {
    int early;
    int late;
  }

  public static Floor measure(Entrant warm, Scratch scratch, Lane lane, Patience patience)
      throws IOException, InterruptedException {
    Path samples = scratch.newFile(".perf");
    Path log = scratch.newFile(".log");
    String list =
        lane.cores().numbers().stream().map(String::valueOf).collect(Collectors.joining(","));
    var record =
        new ProcessBuilder("perf", "record", "--no-buildid", "-e", "cpu-clock", "-k", "monotonic");
    record.command().addAll(List.of("-F", "" + SAMPLES_A_SECOND, "-C", list, "-o", "" + samples));
    Process perf = scratch.start(record.redirectErrorStream(true).redirectOutput(log.toFile()));
    if (perf.waitFor(PERF_STARTS_MS, TimeUnit.MILLISECONDS)) {
      throw new LabException(
          "--floor needs a perf that may sample the kernel:\n" + Files.readString(log));
    }
    Lane.Settled run = lane.start(warm, patience);
    perf.toHandle().destroy();
    perf.waitFor();
    Outcome outcome = run.instance().finish().orThrow();
    String lines =
        scratch.run(
            new ProcessBuilder(
                "perf",
                "script",
                "-i",
                "" + samples,
                "--pid",
                "" + run.instance().pid(),
                "-F",
                "comm,time,ip,dso"));
    return of(lines, run.timeline(), outcome.statistic("installed_from_cache"));
  }

  private static Floor of(String lines, Timeline timeline, double installed) {
    Curve curve = timeline.uncorrected();
    double steadyFrom = curve.steadyFromSeconds();
    double warmUp = Math.min(steadyFrom, 2 * curve.start(curve.steadySpeed()).secondsToFullSpeed());
    Map<Threads, Count> counts =
        Map.of(Threads.SERVICE, new Count(), Threads.COLLECTOR, new Count());
    for (Matcher sample : lines.lines().map(SAMPLE::matcher).filter(Matcher::matches).toList()) {
      Count count = counts.get(Threads.named(sample.group(1)));
      double seconds = Double.parseDouble(sample.group(2)) - curve.launchNs() / 1e9;
      if (count != null && !isJavaCode(sample.group(3))) {
        count.early += seconds < warmUp ? 1 : 0;
        count.late += seconds >= steadyFrom && seconds < curve.lengthSeconds() ? 1 : 0;
      }
    }
    double answers =
        curve.servedIn(warmUp)
            / (curve.servedIn(curve.lengthSeconds()) - curve.servedIn(steadyFrom));
    double pace =
        timeline.curve().lengthSeconds() / curve.lengthSeconds() / (1 - timeline.takenShare());
    ToDoubleFunction<Threads> excess =
        kind -> {
          Count count = requireNonNull(counts.get(kind));
          return pace * (count.early - answers * count.late) / SAMPLES_A_SECOND;
        };
    return new Floor(
        excess.applyAsDouble(Threads.SERVICE),
        excess.applyAsDouble(Threads.COLLECTOR),
        installed * INSTALL_S);
  }

  static Floor read(Path file) throws IOException {
    return new Gson().fromJson(Files.readString(file), Floor.class);
  }

  void write(Path file) throws IOException {
    Files.writeString(file, new Gson().toJson(this));
  }

  public double seconds() {
    return vmAndKernel + collector + installs;
  }

  String beside(Column warm) {
    double floor = seconds();
    return "%s floor: %s s (VM and kernel %s, collector %s, installs %s); it loses %s times that, or %s by its own speed"
        .formatted(
            warm.name(),
            format(floor, 2),
            format(vmAndKernel, 2),
            format(collector, 2),
            format(installs, 2),
            format(warm.median(Row.LOST) / floor, 1),
            format(warm.median(Row.LOST_BY_OWN_SPEED) / floor, 1));
  }

  /** The interpreter and all compiled code lie in memory that belongs to no file. */
  private static boolean isJavaCode(String file) {
    return file.endsWith(".map") || file.equals("[unknown]");
  }
}
