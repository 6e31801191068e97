package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.measure.Threads;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Sample;
import fleetwarm.lab.services.Service;
import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.stock.Jdk;
import fleetwarm.lab.stock.Jvm;
import fleetwarm.lab.stock.JvmOptions;
import fleetwarm.lab.stock.Notebook;
import fleetwarm.lab.stock.Oracle;
import fleetwarm.lab.stock.SampleJars;
import fleetwarm.lab.stock.StockSample;
import fleetwarm.lab.support.Commands;
import fleetwarm.lab.support.Scratch;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Tells the project's story once, on this machine, with real processes. */
@Command(
    name = "fleetwarm demo",
    description =
        "Starts three cache nodes, rolls out a payments service that seeds them itself, kills a"
            + " node, and compares a cache-free start with a warm one.",
    footer = "%nExample: fleetwarm demo")
public final class DemoCommand implements Callable<Integer> {
  private static final int SEEDING_LIMIT_S = 900;
  private static final int PAIR_S = 5;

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
      var workspace = new Workspace(scratch.folder(), scratch);
      Subject subject = prepare(workspace);
      small = subject instanceof SmallSubject;
      int least = small ? 8 : 25;
      int most = small ? size.choose(30, 36, 300) : 120;

      System.out.println("2/6 Starting three cache nodes");
      Cores cores = Cores.divide(null, 1);
      cores.stepAside();
      Nodes nodes = Nodes.start(scratch, 3, FleetKey.locate(keyFile));

      if (subject instanceof StockSubject stock) {
        rollOut(stock, cores.everyOne(), nodes.cache());
      } else {
        System.out.println("3/6 Seeding them from one instance");
        Outcome canary =
            subject.seed(cores.everyOne(), nodes.cache(), new Patience(0, most, System.out));
        System.out.printf(
            "  it saved %s entries%n", format(canary.statistic("published_saved"), 0));
      }

      System.out.println("4/6 Killing a node");
      nodes.kill(0);

      System.out.println("5/6 Starting an instance without the cache, on one core");
      Lane lane = new Lane(workspace, cores);
      Lane.Settled cold =
          lane.start(
              new Entrant("cache-free", Entrant.Kind.COLD, subject::cacheFree),
              new Patience(least, most, System.out));

      System.out.println("6/6 Starting the next instance with the cache, on the same core");
      Lane.Settled warm =
          lane.start(
              new Entrant(
                  Entrant.WARM, Entrant.Kind.WARM, core -> subject.warm(core, nodes.cache())),
              new Patience(least, most / 3.0, System.out));
      double share = lane.pair(cold.instance(), warm.instance(), PAIR_S);
      report(finish(cold, 1), finish(warm, share));
      return 0;
    }
  }

  private static void rollOut(StockSubject subject, Cores cores, Cache cache)
      throws IOException, InterruptedException {
    System.out.printf(
        "3/6 Rolling out %d instances, each with 'fleetwarm java --auto-seed'%n",
        FirstInstances.COUNT);
    int number = 0;
    for (Outcome outcome : FirstInstances.run(subject, cores, cache, SEEDING_LIMIT_S)) {
      boolean seeded = outcome.statistics().get("role").getAsString().equals("seeder");
      System.out.printf(
          "  instance %d %s %s entries. Its %s answers match plain java's.%n",
          ++number,
          seeded ? "was chosen to seed, and saved" : "took code as it came, and installed",
          format(outcome.statistic(seeded ? "published_saved" : "installed_from_cache"), 0),
          format((double) outcome.answersChecked(), 0));
    }
  }

  private Subject prepare(Workspace workspace) throws IOException, InterruptedException {
    Traffic training = new Traffic(Mix.RETAIL, 1, false);
    Traffic timed = new Traffic(Mix.RETAIL, 2, false);
    Optional<Jdk> jdk = small || !SampleJars.areAtHand() ? Optional.empty() : Jdk.find();
    if (jdk.isPresent()) {
      System.out.println(
          "A payments service on Jackson, Hibernate Validator, Jdbi and H2, on the JVM in "
              + jdk.get().home());
      System.out.println("1/6 Building it, and asking plain java for the right answers");
      Jvm jvm = new JvmOptions().jvm(workspace);
      Oracle oracle = new Oracle(jvm, new Notebook(workspace));
      return new StockSubject(
          jvm,
          oracle.check(StockSample.PAYMENTS.job(workspace, size, training, false)),
          oracle.check(StockSample.PAYMENTS.job(workspace, size, timed, false)),
          List.of("--auto-seed"));
    }
    if (!small) {
      System.out.println(
          "This is the small runtime. With a JDK 25 and fleetwarm's sources, the demo shows the stock JVM.");
    }
    System.out.println("1/6 Building Lanternpay, and asking the stock JVM for the right answers");
    var sample = new Sample(Service.LANTERNPAY, size, workspace);
    Workload workload = sample.workload(sample.ordinary(), timed);
    return new SmallSubject(
        workspace.scratch(), sample.workload(sample.ordinary(), training), () -> workload);
  }

  private static Judged finish(Lane.Settled run, double share)
      throws IOException, InterruptedException {
    Outcome outcome = run.instance().finish().orThrow();
    return new Judged(
        new Timed(outcome, run.timeline(), share, run.residentMb(), Double.NaN), share);
  }

  private void report(Judged cacheFree, Judged warm) {
    double seconds = cacheFree.run().curve().lengthSeconds();
    System.out.printf("%nFull speed is %s requests a second.%n", format(cacheFree.fullSpeed(), 0));
    describe("Without the cache: " + describeCode(cacheFree), cacheFree, seconds);
    describe("With the cache: " + describeCode(warm), warm, seconds);
    Outcome outcome = warm.run().outcome();
    System.out.printf(
        "%nThe warm instance installed %s entries, and checked %s claims in %s ms.%n"
            + "All %s answers of both instances match plain java's.%n",
        format(outcome.statistic("installed_from_cache"), 0),
        format(outcome.statistic("claims_covered"), 0),
        format(outcome.statistic("validation_cpu_ms"), 0),
        format(
            (double) (cacheFree.run().outcome().answersChecked() + outcome.answersChecked()), 0));
  }

  private String describeCode(Judged judged) {
    double compilers = judged.cpuSeconds(Threads.C1) + judged.cpuSeconds(Threads.C2);
    return small
        ? "compiled "
            + format(judged.run().outcome().statistic("compiled_locally"), 0)
            + " routines"
        : "the JVM's compilers ran for " + format(compilers, 1) + " s";
  }

  private static void describe(String heading, Judged run, double seconds) {
    System.out.printf("%n%s%n", heading);
    TextPlot.print(System.out, run, seconds);
    if (Double.isInfinite(run.start().lostSeconds())) {
      System.out.printf(
          "       It stayed at %s%% of full speed. By its own speed it lost %s s.%n",
          format(100 * run.share(), 0), format(run.startByOwnSpeed().lostSeconds(), 2));
      return;
    }
    System.out.printf(
        "       Full speed after %s s. Lost capacity: %s s. It settled at %s%% of full speed.%n",
        format(run.start().secondsToFullSpeed(), 2),
        format(run.start().lostSeconds(), 2),
        format(100 * run.share(), 0));
  }
}
