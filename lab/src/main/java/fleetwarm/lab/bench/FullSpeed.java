package fleetwarm.lab.bench;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import fleetwarm.lab.measure.Curve;
import fleetwarm.lab.measure.Gauge;
import fleetwarm.lab.measure.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What a long run of plain {@code java} found, for later commands that do without one.
 *
 * @param coreSpeed by the {@link Gauge}. The other figures are for cores that keep this speed.
 */
record FullSpeed(double coreSpeed, double requestsASecond, double lostSeconds) {
  static FullSpeed of(Curve plain, Gauge gauge) {
    double coreSpeed = gauge.speedDuring(plain);
    Curve even = gauge.correct(plain, coreSpeed);
    return new FullSpeed(
        coreSpeed, even.steadySpeed(), even.start(even.steadySpeed()).lostSeconds());
  }

  static FullSpeed read(Path file) throws IOException {
    return json().fromJson(Files.readString(file), FullSpeed.class);
  }

  void write(Path file) throws IOException {
    Files.writeString(file, json().toJson(this));
  }

  /** Judges a run that had no {@link Yardstick} beside it. */
  Timed judge(Outcome run, Gauge gauge) {
    double share = gauge.correct(run.curve(), coreSpeed).steadySpeed() / requestsASecond;
    return new Timed(run, share, requestsASecond).corrected(gauge, this);
  }

  private static Gson json() {
    return new GsonBuilder().serializeSpecialFloatingPointValues().create();
  }
}
