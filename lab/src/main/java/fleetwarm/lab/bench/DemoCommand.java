package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Gauge;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.stock.Jdk;
import fleetwarm.lab.stock.SampleJars;
import fleetwarm.lab.support.Commands;
import fleetwarm.lab.support.Scratch;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Tells the project's story once, on this machine, with real processes. */
@Command(
    name = "fleetwarm demo",
    description =
        "Starts three cache nodes, seeds them from one instance of a payments service, kills a"
            + " node, and compares a cache-free start with a warm one.",
    footer = "%nExample: fleetwarm demo")
public final class DemoCommand implements Callable<Integer> {
  @Option(names = "--small", description = "Show the small runtime, even where there is a JDK 25.")
  boolean small;

  @Option(
      names = "--size",
      description = "The size of the service or its traffic: ${COMPLETION-CANDIDATES}.")
  Size size = Size.MEDIUM;

  @Option(names = "--key-file", description = "The fleet key, which is created if it is missing.")
  @Nullable String keyFile;

  public static void main(String[] arguments) {
    Commands.runAndExit(new DemoCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Scratch scratch = new Scratch()) {
      Launcher launcher = new Launcher(scratch, Cores.divide(null, 1));
      Exhibit exhibit = prepare(launcher);

      System.out.println("2/6 Starting three cache nodes");
      launcher.cores().stepAside();
      Nodes nodes = Nodes.start(scratch, 3, FleetKey.locate(keyFile));

      System.out.println("3/6 Seeding them from one instance");
      Outcome canary = exhibit.seed(nodes.cache());
      System.out.printf("  it saved %s entries%n", format(canary.statistic("published_saved"), 0));

      System.out.println("4/6 Killing a node");
      nodes.kill(0);

      Gauge gauge = new Gauge(scratch, launcher.cores());
      System.out.println("5/6 Starting an instance without the cache, on one core");
      int least = exhibit.leastSeconds();
      int most = exhibit.mostSeconds();
      var cacheFree =
          new Yardstick("cache-free", exhibit.cacheFree(), new Patience(least, most, System.out));

      System.out.println("6/6 Starting an instance with the cache, on the same core");
      Instance fresh = exhibit.warm(nodes.cache());
      Timed warm = cacheFree.time("warm", fresh, new Patience(least, most / 3.0, System.out));
      FullSpeed full = FullSpeed.of(cacheFree.curve(), gauge);
      report(exhibit, cacheFree.finish().corrected(gauge, full), warm.corrected(gauge, full));
      return 0;
    }
  }

  private Exhibit prepare(Launcher launcher) throws IOException, InterruptedException {
    var workspace = new Workspace(launcher.scratch().folder(), launcher.scratch());
    Optional<Jdk> jdk = small || !SampleJars.areAtHand() ? Optional.empty() : Jdk.find();
    if (jdk.isPresent()) {
      System.out.println(
          "A payments service on Jackson, Hibernate Validator, Jdbi and H2, on the JVM in "
              + jdk.get().home());
      System.out.println("1/6 Building it, and asking plain java for the right answers");
      return StockExhibit.prepare(launcher, workspace, size, jdk.get());
    }
    if (!small) {
      System.out.println(
          "This is the small runtime. With a JDK 25 and fleetwarm's sources, the demo shows the stock JVM.");
    }
    System.out.println("1/6 Building Lanternpay, and asking the stock JVM for the right answers");
    return SmallExhibit.prepare(launcher, workspace, size);
  }

  private static void report(Exhibit exhibit, Timed cacheFree, Timed warm) {
    double seconds = cacheFree.outcome().curve().lengthSeconds();
    System.out.printf("%nFull speed is %s requests a second.%n", format(cacheFree.fullSpeed(), 0));
    describe("Without the cache: " + exhibit.describeCode(cacheFree.outcome()), cacheFree, seconds);
    describe("With the cache: " + exhibit.describeCode(warm.outcome()), warm, seconds);
    System.out.printf(
        "%nThe warm instance installed %s entries, and checked %s claims in %s ms.%n"
            + "All %s answers of both instances match plain java's.%n",
        format(warm.outcome().statistic("installed_from_cache"), 0),
        format(warm.outcome().statistic("claims_covered"), 0),
        format(warm.outcome().statistic("validation_cpu_ms"), 0),
        format(
            (double) (cacheFree.outcome().answersChecked() + warm.outcome().answersChecked()), 0));
  }

  private static void describe(String heading, Timed run, double seconds) {
    System.out.printf("%n%s%n", heading);
    TextPlot.print(System.out, run, seconds);
    if (Double.isInfinite(run.start().lostSeconds())) {
      System.out.printf(
          "       It stayed at %s%% of full speed. By its own speed it lost %s s.%n",
          format(100 * run.shareOfFullSpeed(), 0), format(run.lostByOwnSpeed(), 2));
      return;
    }
    System.out.printf(
        "       Full speed after %s s. Lost capacity: %s s.%n",
        format(run.start().secondsToFullSpeed(), 2), format(run.start().lostSeconds(), 2));
  }
}
