package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Gauge;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.services.WorkspaceOption;
import fleetwarm.lab.stock.AotCache;
import fleetwarm.lab.stock.Checked;
import fleetwarm.lab.stock.Jdk;
import fleetwarm.lab.stock.JobOptions;
import fleetwarm.lab.stock.Jvm;
import fleetwarm.lab.stock.Notebook;
import fleetwarm.lab.stock.Oracle;
import fleetwarm.lab.stock.Seeder;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times plain, AOT-cached and warm starts of one service on the stock JVM. */
@Command(
    name = "java",
    description =
        "Times starts on the stock JVM: plain JDK 25, with its AOT cache, and warm from three nodes"
            + " that a seeder has filled. Every answer is checked against plain java's. The last line is the warm lost capacity.",
    footer = {
      "%nExamples:",
      "  fleetwarm lab bench java --service shop --cores 4-7 --collector g1 --repeats 3",
      "  fleetwarm lab bench java --requests requests.txt -- -jar service.jar --server.port={port}",
      "  fleetwarm lab bench java --quick --seconds 20 --cache 127.0.0.1:7100 --no-seed"
    })
final class JavaBenchCommand implements Callable<Integer> {
  enum Collector {
    SERIAL("-XX:+UseSerialGC"),
    G1("-XX:+UseG1GC");

    private final String option;

    Collector(String option) {
      this.option = option;
    }
  }

  private static final int NODES = 3;

  @Mixin JobOptions jobs = new JobOptions();

  @Option(
      names = "--jdk25",
      paramLabel = "JAVA_HOME",
      description = "The JDK (default: any 25 that is installed).")
  @Nullable Path jdkHome;

  @Option(
      names = "--cores",
      description = "The timed instances' cores, such as 4-7 (default: the last).")
  @Nullable String coreList;

  @Option(
      names = "--seeder-cores",
      description = "For the seeder and AOT training (default: the last four).")
  @Nullable String seederCoreList;

  @Option(names = "--collector", description = "One of ${COMPLETION-CANDIDATES}.")
  Collector collector = Collector.SERIAL;

  @Option(names = "--java-option", description = "For every JVM, after -Xmx512m. May be repeated.")
  List<String> javaOptions = new ArrayList<>();

  @Option(
      names = "--fleetwarm-option",
      description = "For the seeder and warm starts, such as --public=app.*")
  List<String> fleetwarmOptions = new ArrayList<>();

  @Option(
      names = "--starts",
      split = ",",
      description = "Those to time after each plain run (default: AOT,WARM).")
  List<JavaBench.Start> starts = new ArrayList<>();

  @Option(names = "--repeats", description = "Runs of each kind.")
  int repeats = 1;

  @Option(names = "--seconds", description = "The least length of a run.")
  int seconds = 60;

  @Option(
      names = "--most-seconds",
      description = "A run or a seeder ends after this long, even if it still compiles.")
  int mostSeconds = 900;

  @Option(
      names = "--quick",
      description =
          "Time warm starts alone, for just --seconds, against the full speed that an earlier command kept.")
  boolean quick;

  @Option(names = "--cache", paramLabel = "HOST:PORT,...", description = "Use these nodes.")
  @Nullable String addresses;

  @Option(names = "--key-file", description = "Their fleet key.")
  @Nullable String keyFile;

  @Option(names = "--no-seed", description = "They hold this build already.")
  boolean seeded;

  @Option(
      names = "--prepare-only",
      description = "Record answers, train and seed, but time nothing.")
  boolean prepareOnly;

  @Mixin WorkspaceOption workspaceOption = new WorkspaceOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (repeats < 1 || seconds < 2 || mostSeconds < seconds) {
      throw new LabException(
          "a benchmark needs a run of each kind, from 2 seconds to --most-seconds");
    }
    if (seeded && addresses == null) {
      throw new LabException("--no-seed needs --cache");
    }
    if (starts.isEmpty()) {
      starts =
          quick
              ? List.of(JavaBench.Start.WARM)
              : List.of(JavaBench.Start.AOT, JavaBench.Start.WARM);
    }
    Jdk jdk = Jdk.choose(jdkHome);
    Cores cores = Cores.divide(coreList, 1);
    try (Scratch scratch = new Scratch()) {
      System.out.println("Preparing the service and plain java's answers");
      Workspace workspace = workspaceOption.open(scratch);
      Jvm anywhere =
          new Jvm(scratch, jdk, List.of(), List.of("-Xmx512m"))
              .withOptions(javaOptions.toArray(String[]::new));
      Oracle oracle = new Oracle(anywhere, new Notebook(workspace));
      Checked timed = oracle.check(jobs.timed(workspace));
      Checked training = oracle.check(jobs.training(workspace));
      Jvm jvm = anywhere.withOptions(collector.option).on(cores.pinToAll());
      Jvm trainer = jvm.on(Cores.divide(seederCoreList, 4).pinToAll());
      System.out.printf("%s; %s; %s%n", jobs, String.join(" ", jvm.options()), cores);
      cores.stepAside();

      var patience = new Patience(seconds, mostSeconds, System.out);
      Map<JavaBench.Start, JavaBench.Launch> launches = new EnumMap<>(JavaBench.Start.class);
      if (starts.contains(JavaBench.Start.AOT)) {
        Jvm trained = AotCache.train(trainer, training, oracle.notebook(), patience).on(jvm.pin());
        launches.put(JavaBench.Start.AOT, () -> trained.plain(timed));
      }
      if (starts.contains(JavaBench.Start.WARM)) {
        Cache cache = seed(trainer, training);
        launches.put(JavaBench.Start.WARM, () -> jvm.cached(timed, cache, fleetwarmOptions));
      }
      if (prepareOnly) {
        return 0;
      }
      Path kept = oracle.notebook().place("full-speed-on-" + cores.count(), jvm, timed.job());
      Gauge gauge = new Gauge(scratch, cores);
      var bench = new JavaBench(gauge, patience, kept, () -> jvm.plain(timed), launches);
      for (int repeat = 0; repeat < repeats; repeat++) {
        if (quick) {
          bench.timeQuickly();
        } else {
          bench.timeBesidePlain();
        }
      }
      bench.report();
    }
    return 0;
  }

  private Cache seed(Jvm trainer, Checked training) throws IOException, InterruptedException {
    Cache cache =
        addresses == null
            ? Nodes.start(trainer.scratch(), NODES).cache()
            : new Cache(addresses, FleetKey.locate(keyFile));
    if (!seeded) {
      System.out.println("Seeding");
      Outcome seeder =
          Seeder.seed(trainer, training, cache, fleetwarmOptions, Duration.ofSeconds(mostSeconds));
      System.out.printf(
          "seeder: saved %s entries in %s s%n  %s%n",
          format(seeder.statistic("published_saved"), 0),
          format(seeder.curve().lengthSeconds(), 0),
          seeder.statistics());
    }
    return cache;
  }
}
