package fleetwarm.lab.report;

import fleetwarm.lab.report.Chart.Axis;
import fleetwarm.lab.report.Chart.Line;
import java.util.stream.IntStream;

/** One warm start beside a plain one, in SVG. */
public final class StartPlot {
  private static final double TOP_PERCENT = 130;

  private StartPlot() {}

  /** Each start is given as its speed in each step, in percent of full speed. */
  public static String of(String title, double stepSeconds, double[] warm, double[] plain) {
    var chart =
        new Chart(
            title,
            new Axis("seconds since the launch", stepSeconds * Math.max(warm.length, plain.length)),
            new Axis("% of plain java's full speed", TOP_PERCENT));
    chart.draw(Line.WITH_CACHE, middles(warm.length, stepSeconds), warm);
    chart.draw(Line.WITHOUT_CACHE, middles(plain.length, stepSeconds), plain);
    return chart.toSvg();
  }

  private static double[] middles(int steps, double stepSeconds) {
    return IntStream.range(0, steps).mapToDouble(i -> (i + 0.5) * stepSeconds).toArray();
  }
}
