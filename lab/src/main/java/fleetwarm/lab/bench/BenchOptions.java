package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a benchmark on either runtime: its cores, and how many runs of what length. */
final class BenchOptions {
  private static final int PAIRS_FOR_STEADY_SPEED = 5;

  @Option(
      names = {"--cores", "--core"},
      description = "The timed instances' cores, such as 4-7 (default: the last).")
  @Nullable String coreList;

  @Option(
      names = "--at-once",
      description = "Divide those cores between so many instances at a time.")
  int atOnce = 1;

  @Option(
      names = {"--spare-cores", "--seeder-cores"},
      description =
          "For seeding, training, and the twins' compilers with --steady (default: the last four others).")
  @Nullable String spareCoreList;

  @Option(
      names = "--repeats",
      description = "Rounds on each instance's cores (default: 1, or enough for five pairs).")
  @Nullable Integer repeats;

  @Option(
      names = "--warm-starts",
      description = "Warm starts in a round (default: 3, or 1 with --quick or --steady).")
  @Nullable Integer warmStarts;

  @Option(
      names = {"--seconds", "--warm-seconds"},
      description = "The least length of a warm run.")
  double seconds = 25;

  @Option(
      names = {"--least-seconds", "--long-seconds"},
      description = "The least length of a cache-free run.")
  double leastSeconds = 30;

  @Option(
      names = "--most-seconds",
      description = "A run or a seeder ends after this long, even if it still compiles.")
  double mostSeconds = 1_200;

  @Option(
      names = "--pair-seconds",
      description =
          "The least time for which a start then shares a core with its twin (default: 10, or 30 with --steady).")
  @Nullable Double pairSeconds;

  @Option(
      names = "--quick",
      description =
          "For tuning: no twins, runs of just --seconds, and the full speed that earlier commands kept.")
  boolean quick;

  @Option(
      names = "--steady",
      description = "For steady speed: a new twin for each pair, whose own start is not timed.")
  boolean steady;

  @Option(
      names = "--launcher",
      paramLabel = "DIR",
      description = "Time another version: a built checkout or an installation.")
  @Nullable Path otherLauncher;

  /** Checks the options, and from now on starts the version that they name. */
  Cores open() throws IOException {
    if (atOnce < 1 || rounds() < 1 || warmStarts() < 1 || pairSeconds() <= 0) {
      throw new LabException(
          "--at-once, --repeats, --warm-starts and --pair-seconds must be more than 0");
    }
    if (seconds < 2 || mostSeconds < seconds) {
      throw new LabException("--seconds must be from 2 to --most-seconds");
    }
    if (quick && steady) {
      throw new LabException("--quick has no twins, and so cannot be --steady");
    }
    if (otherLauncher != null) {
      Launcher.test(otherLauncher);
    }
    return Cores.divide(coreList, atOnce);
  }

  Cores spare(Cores cores) {
    return cores.spare(spareCoreList, 4);
  }

  int rounds() {
    return repeats != null ? repeats : steady ? (PAIRS_FOR_STEADY_SPEED + atOnce - 1) / atOnce : 1;
  }

  int warmStarts() {
    return warmStarts != null ? warmStarts : quick || steady ? 1 : 3;
  }

  double pairSeconds() {
    return pairSeconds != null ? pairSeconds : steady ? 30 : 10;
  }

  Patience atLeast(double least) {
    return new Patience(least, mostSeconds, System.out);
  }
}
