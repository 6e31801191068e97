package fleetwarm.lab.measure;

import java.util.Locale;
import java.util.stream.DoubleStream;

/** Summarizes and prints measurements. Infinity means "never", and NaN "not measured". */
public final class Figures {
  private Figures() {}

  /** The smallest value that at least this share of the values does not exceed. */
  public static double percentile(DoubleStream values, double share) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0
        ? Double.NaN
        : sorted[Math.max(0, (int) Math.ceil(share * sorted.length) - 1)];
  }

  /** Of two middle values, the greater. */
  public static double median(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? Double.NaN : sorted[sorted.length / 2];
  }

  public static String format(double value, int decimals) {
    if (Double.isNaN(value)) {
      return "-";
    }
    if (Double.isInfinite(value)) {
      return value > 0 ? "infinite" : "none";
    }
    return String.format(Locale.ROOT, "%,." + decimals + "f", value);
  }
}
