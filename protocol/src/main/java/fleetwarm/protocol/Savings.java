package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What shared code saves each build, by the {@link Measurement}s that one node has. */
public record Savings(List<Build> builds) implements Answer {
  static final int KIND = 40;

  /** A build is not called ok while its speed may be below this share of plain java's. */
  private static final double FULL_SPEED = 0.9;

  /** A figure, with its confidence interval. */
  public record Estimate(double value, double low, double high) {}

  /**
   * One build, with the counts of its instances that have reported.
   *
   * @param handingOver those of the warm ones that hand their code over, or have done so
   * @param figures null if too few instances are alike
   */
  public record Build(
      Hash fingerprint,
      int warm,
      int handingOver,
      int controls,
      int seeders,
      @Nullable Figures figures) {
    public int instances() {
      return warm + controls + seeders;
    }

    public String verdict() {
      if (figures == null) {
        return "unknown";
      }
      return figures.isSlow ? "slow" : figures.speed.low >= FULL_SPEED ? "ok" : "unknown";
    }
  }

  /**
   * A cost of a start is given in cores by spreading it over the instances' typical age.
   *
   * @param speed the warm instances' work in a CPU second, as a share of the controls'
   * @param startSeconds the CPU time that one warm start saves
   * @param startCores what all starts but the seeders' would save if none were a control's
   * @param steadyCores what the warm instances save by their speed
   * @param seederCores what the seeders' starts cost beyond plain ones
   * @param controlCores the part of {@code startCores} that the controls forgo
   */
  public record Figures(
      boolean isSlow,
      Estimate speed,
      Estimate startSeconds,
      double startCores,
      double steadyCores,
      double seederCores,
      double controlCores,
      Estimate netCores) {}

  static Savings read(ByteReader in) {
    Savings savings = new Savings(new ArrayList<>());
    for (int left = in.count(); left > 0; left--) {
      savings.builds.add(
          new Build(
              Hash.read(in),
              Fields.readInt(in),
              Fields.readInt(in),
              Fields.readInt(in),
              Fields.readInt(in),
              Fields.readFlag(in) ? readFigures(in) : null));
    }
    return savings;
  }

  private static Figures readFigures(ByteReader in) {
    return new Figures(
        Fields.readFlag(in),
        readEstimate(in),
        readEstimate(in),
        readReal(in),
        readReal(in),
        readReal(in),
        readReal(in),
        readEstimate(in));
  }

  private static Estimate readEstimate(ByteReader in) {
    return new Estimate(readReal(in), readReal(in), readReal(in));
  }

  private static double readReal(ByteReader in) {
    return Double.longBitsToDouble(in.unsigned());
  }

  @Override
  public void write(ByteWriter out) {
    out.u8(KIND).unsigned(builds.size());
    for (Build build : builds) {
      build.fingerprint.write(out);
      out.unsigned(build.warm).unsigned(build.handingOver);
      out.unsigned(build.controls).unsigned(build.seeders);
      Figures known = build.figures;
      Fields.writeFlag(out, known != null);
      if (known != null) {
        Fields.writeFlag(out, known.isSlow);
        write(out, known.speed);
        write(out, known.startSeconds);
        write(out, known.startCores, known.steadyCores, known.seederCores, known.controlCores);
        write(out, known.netCores);
      }
    }
  }

  private static void write(ByteWriter out, Estimate estimate) {
    write(out, estimate.value, estimate.low, estimate.high);
  }

  private static void write(ByteWriter out, double... reals) {
    for (double real : reals) {
      out.unsigned(Double.doubleToLongBits(real));
    }
  }
}
