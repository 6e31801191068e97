package fleetwarm.lab.compare;

import fleetwarm.lab.bench.Judged;
import fleetwarm.lab.measure.Curve;
import fleetwarm.lab.report.StartPlot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Draws a variant's median start beside plain java's. */
final class Curves {
  private static final int STEP_SECONDS = 1;

  private Curves() {}

  /** Does nothing unless both have been timed. */
  static void draw(Tally tally, String variant, Path folder) throws IOException {
    List<Judged> warm = Scoreboard.judge(tally.starts(variant));
    List<Judged> plain = Scoreboard.judge(tally.starts(Tally.PLAIN));
    if (warm.isEmpty() || plain.isEmpty() || tally.hasFailed(variant)) {
      return;
    }
    double[] with = percents(median(warm));
    double[] without = percents(median(plain));
    String name = tally.heat() + " " + variant;
    System.err.printf(
        "%s by the second: %s, and plain %s%n",
        name, Arrays.toString(with), Arrays.toString(without));
    Files.writeString(
        Files.createDirectories(folder).resolve(name.replaceAll("\\W", "-") + ".svg"),
        StartPlot.of("One start: " + name, STEP_SECONDS, with, without));
  }

  private static Judged median(List<Judged> starts) {
    return starts.stream()
        .sorted(Comparator.comparingDouble(each -> each.startByOwnSpeed().lostSeconds()))
        .toList()
        .get(starts.size() / 2);
  }

  private static double[] percents(Judged start) {
    Curve curve = start.run().timeline().curve();
    return IntStream.range(0, (int) curve.lengthSeconds() / STEP_SECONDS)
        .mapToDouble(i -> curve.speedBetween(i * STEP_SECONDS, (i + 1) * STEP_SECONDS))
        .map(speed -> Math.rint(100 * speed / start.fullSpeed()))
        .toArray();
  }
}
