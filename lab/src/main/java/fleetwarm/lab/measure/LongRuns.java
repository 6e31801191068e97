package fleetwarm.lab.measure;

import picocli.CommandLine.Option;

/** The options that bound the runs which last until an instance has stopped compiling. */
public final class LongRuns {
  @Option(
      names = {"--least-seconds", "--long-seconds"},
      description = "A cache-free run lasts at least this long.")
  double leastSeconds = 10;

  @Option(
      names = "--most-seconds",
      description = "Canaries and cache-free runs end after this long, even if they still compile.")
  double mostSeconds = 1_200;

  public Patience forSteadySpeed() {
    return new Patience(leastSeconds, mostSeconds, System.out);
  }

  public Patience forCanaries() {
    return new Patience(0, mostSeconds, System.out);
  }
}
