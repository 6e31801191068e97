package fleetwarm.lab.services;

import java.io.IOException;
import java.util.List;
import java.util.Random;

/**
 * Grows Tidegauge by sensors. Each is one routine of several loops over its samples, with settings
 * that no other routine reads.
 */
final class TidegaugeGenerator implements Generator {
  private static final long SEED = 0x71DE;
  private static final int SAMPLES = 32;
  private static final int REQUESTS_FOR_EACH_SENSOR = 50;

  /** Loops in which each # stands for a setting of its own. */
  private static final List<String> STAGES =
      List.of(
          """
          for (int i = s.length - 1; i >= 2; i--) {
            s[i] = (# * s[i] + # * s[i - 1] + # * s[i - 2]) >> 7;
          }
          """,
          """
          for (int i = 1; i < s.length; i++) {
            s[i] = s[i - 1] + (s[i] - s[i - 1]) * # / 128;
          }
          """,
          """
          for (int i = 0; i < s.length; i++) {
            double x = s[i] / 1000.0;
            s[i] = (int) (((# * x + #) * x + #) * x * 4) & 1023;
          }
          """,
          """
          for (int i = 1; i < s.length; i++) {
            int step = s[i] - s[i - 1];
            reading += step > 0 ? step * # : -step * #;
          }
          """,
          """
          for (int i = 0; i + 4 < s.length; i += 2) {
            for (int lag = 1; lag <= 3; lag++) {
              reading += (long) s[i] * s[i + lag] / (# + lag);
            }
          }
          """);

  @Override
  public Sources sources(Size size) throws IOException {
    Sources sources = new Sources("tidegauge", "tidegauge.Tidegauge");
    Random random = new Random(SEED);
    for (int i = 0; i < sensors(size); i++) {
      sources.addToBuild("tidegauge.Sensor" + i, sensor(i, random));
    }
    sources.editInSecondBuild("tidegauge.Tidegauge", "= 40 *", "= 41 *");
    return sources;
  }

  @Override
  public Script requests(Size size, Traffic traffic) {
    Random random = new Random(traffic.seed());
    StringBuilder cycle = new StringBuilder();
    int length = sensors(size) * REQUESTS_FOR_EACH_SENSOR;
    for (int sensor : Zipf.deal(sensors(size), length, traffic.mix(), random)) {
      cycle.append(sensor).append(' ');
      random.ints(SAMPLES, 'a', 'z' + 1).forEach(cycle::appendCodePoint);
      cycle.append('\n');
    }
    return Script.of("", cycle);
  }

  private static String sensor(int number, Random random) {
    StringBuilder stages = new StringBuilder();
    for (int left = 3 + random.nextInt(3); left > 0; left--) {
      stages.append(STAGES.get(random.nextInt(STAGES.size())).indent(4));
    }
    StringBuilder settings = new StringBuilder();
    for (int k = 0, at = stages.indexOf("#"); at >= 0; k++, at = stages.indexOf("#")) {
      stages.replace(at, at + 1, "K" + k);
      settings.append(
          "  static final int K%s = Integer.getInteger(\"sensor%s.k%s\", %s);\n"
              .formatted(k, number, k, 10 + random.nextInt(70)));
    }
    return """
        package tidegauge;

        final class Sensor%s implements Sensor {
        %s
          @Override
          public long reduce(int[] s) {
            long reading = 0;
        %s    for (int sample : s) {
              reading += sample;
            }
            return reading;
          }
        }
        """
        .formatted(number, settings, stages);
  }

  private static int sensors(Size size) {
    return size.choose(50, 500, 3_000);
  }
}
