package fleetwarm.lab.compare;

import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.support.LabException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How many runs a comparison makes of each service, shape and variant, and how long they are. */
final class Effort {
  @Option(names = "--seeders", description = "For each service, shape and variant.")
  int seeders = 3;

  @Option(names = "--starts", description = "For each seeder. Each is then paired with a twin.")
  int starts = 3;

  @Option(names = "--twins", description = "Plain instances for each service and shape.")
  int twins = 3;

  @Option(names = "--cores-per-seeder", description = "A seeder has so many to itself.")
  int coresPerSeeder = 2;

  @Option(
      names = "--time-plain",
      arity = "0..1",
      paramLabel = "REGEX",
      fallbackValue = ".",
      description =
          "Time the twins' starts too, and with a variant that has aot, plain starts with an AOT"
              + " cache. Otherwise a twin's compilers get more cores, which is much faster."
              + " A pattern limits it to where 'SERVICE SHAPE' has a match.")
  @Nullable Pattern timedPlain;

  @Option(
      names = "--floor",
      description = "Work out the floor from one more start for each seeder, with perf.")
  boolean floor;

  @Option(
      names = "--latency",
      paramLabel = "PERCENT",
      description =
          "Time the requests of one more start for each seeder and twin, at a fixed rate of so much"
              + " of plain java's full speed. HTTP needs wrk.")
  double latencyPercent;

  @Option(names = "--latency-seconds", description = "For so long, from when it is ready.")
  double latencySeconds = 60;

  @Option(names = "--seconds", description = "The least length of a run.")
  double seconds = 25;

  @Option(names = "--most-seconds", description = "A run or a seeder ends after this long.")
  double mostSeconds = 900;

  @Option(names = "--pair-seconds", description = "The least time on one core with a twin.")
  double pairSeconds = 10;

  void check() {
    if (seeders < 1 || starts < 1 || twins < 1 || coresPerSeeder < 1 || pairSeconds <= 0) {
      throw new LabException(
          "--seeders, --starts, --twins, --cores-per-seeder and --pair-seconds must be more than 0");
    }
    if (!(latencyPercent >= 0 && latencyPercent <= 100 && latencySeconds >= 1)) {
      throw new LabException("--latency must be from 0 to 100, and --latency-seconds 1 or more");
    }
    if (seconds < 2 || mostSeconds < seconds) {
      throw new LabException("--seconds must be from 2 to --most-seconds");
    }
  }

  boolean timesPlain(String heat) {
    return timedPlain != null && timedPlain.matcher(heat).find();
  }

  Patience patience() {
    return new Patience(seconds, mostSeconds, System.err);
  }
}
