package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Curve;
import java.io.PrintStream;
import java.util.Locale;

/** Draws a warm-up curve in a terminal, as a share of full speed over time. */
final class TextPlot {
  private static final int COLUMNS = 64;
  private static final int ROWS = 8;

  private TextPlot() {}

  static void print(PrintStream out, Judged judged, double seconds) {
    double step = seconds / COLUMNS;
    Curve curve = judged.run().curve();
    double length = curve.lengthSeconds();
    for (int row = ROWS; row > 0; row--) {
      StringBuilder line = new StringBuilder(row % 4 == 0 ? 100 * row / ROWS + "% |" : "|");
      line.insert(0, " ".repeat(8 - line.length()));
      for (int column = 0; column < COLUMNS; column++) {
        double speed = curve.speedBetween(column * step, (column + 1) * step);
        line.append(Math.round(ROWS * speed / judged.fullSpeed()) >= row ? '#' : ' ');
      }
      String note = row == 1 && length < seconds - step ? " (stopped here)" : "";
      out.println(line.toString().stripTrailing() + note);
    }
    out.println("       +" + "-".repeat(COLUMNS));
    out.printf(Locale.ROOT, "       launch%" + (COLUMNS - 7) + ".1f s%n", seconds);
  }
}
