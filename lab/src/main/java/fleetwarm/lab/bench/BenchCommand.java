package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.baselines.Baselines;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.LongRuns;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.services.Guest;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Sample;
import fleetwarm.lab.services.ServiceOptions;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.support.Commands;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times cache-free and warm starts of one service on one core. */
@Command(
    name = "fleetwarm lab bench",
    description =
        "Seeds three nodes from a canary, then times cache-free and warm starts on one core. Every"
            + " answer is checked against the stock JVM. The last line is the warm lost capacity.",
    subcommands = JavaBenchCommand.class,
    footer = "%nExample: fleetwarm lab bench --core 3 --repeats 3 --jdk25 /usr/lib/jvm/jdk-25")
public final class BenchCommand implements Callable<Integer> {
  private static final String CACHE_FREE = "cache-free";
  private static final String WARM = "warm";
  private static final String FLOOR = "floor";
  private static final String FLOOR_WAITING = "floor+waits";
  private static final String PROFILES = "profiles";
  private static final String INTERPRETER = "interpreter";
  private static final String JDK = "JDK 25";
  private static final String JDK_AOT = "JDK 25 AOT";
  private static final int NODES = 3;

  @Mixin ServiceOptions serviceOptions = new ServiceOptions();

  @Option(names = "--mix", description = "One of ${COMPLETION-CANDIDATES}.")
  Mix mix = Mix.RETAIL;

  @Option(names = "--canary-mix", description = "The canary's mix, if it is another.")
  @Nullable Mix canaryMix;

  @Option(names = "--own-shard", description = "Give every instance its own shard number.")
  boolean ownShard;

  @Option(names = "--late-changes", description = "Load a plugin and flip a flag once hot.")
  boolean lateChanges;

  @Option(names = "--core", description = "The instances' core (default: the last).")
  @Nullable String core;

  @Option(names = "--repeats", description = "Cache-free runs, each followed by warm starts.")
  int repeats = 1;

  @Option(names = "--warm-starts", description = "Warm starts after each cache-free run.")
  int warmStarts = 3;

  @Option(names = "--warm-seconds", description = "The least length of a warm run.")
  double warmSeconds = 10;

  @Mixin LongRuns longRuns = new LongRuns();

  @Option(names = "--floor", description = "Also time starts from a perfect, unchecked local pack.")
  boolean floor;

  @Option(names = "--profiles", description = "Also time starts that share only profiles.")
  boolean profiles;

  @Option(names = "--interpreter", description = "Also time --interpret-only.")
  boolean interpreter;

  @Option(
      names = "--jdk25",
      paramLabel = "JAVA_HOME",
      description = "Also time this JDK, without and with its AOT cache.")
  @Nullable Path jdk25;

  @Option(
      names = "--launcher",
      paramLabel = "SCRIPT",
      description = "Time another version: the target/fleetwarm/fleetwarm of its built checkout.")
  @Nullable Path otherLauncher;

  private final Table table =
      new Table(
          Row.ofSmallRuntime(),
          CACHE_FREE,
          WARM,
          FLOOR,
          FLOOR_WAITING,
          PROFILES,
          INTERPRETER,
          JDK,
          JDK_AOT);
  private int lastShard = Guest.FIRST_SHARD;

  public static void main(String[] arguments) {
    Commands.runAndExit(new BenchCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (repeats < 1 || warmStarts < 1 || warmSeconds < 2) {
      throw new LabException("a benchmark needs a run of each kind, of 2 seconds or more");
    }
    if (jdk25 != null && !Files.isExecutable(jdk25.resolve("bin/java"))) {
      throw new LabException("--jdk25: there is no bin/java in " + jdk25);
    }
    if (otherLauncher != null && (floor || profiles)) {
      throw new LabException("--floor and --profiles time this version, and not a --launcher");
    }
    if (otherLauncher != null) {
      System.setProperty(Launcher.SCRIPT_PROPERTY, otherLauncher.toRealPath().toString());
    }
    try (Scratch scratch = new Scratch()) {
      Launcher launcher = new Launcher(scratch, Cores.divide(core, 1));
      System.out.println("Preparing the service and the stock JVM's answers");
      Sample sample = serviceOptions.open(scratch);
      Workload training =
          sample.workload(
              sample.ordinary(), new Traffic(canaryMix == null ? mix : canaryMix, 1, false));
      Workload workload = sample.workload(sample.ordinary(), new Traffic(mix, 2, lateChanges));
      System.out.printf("%s, %s mix; %s%n", sample, mix.cohort(), launcher.cores());
      launcher.cores().stepAside();

      timeFleetwarm(launcher, training, workload);
      if (jdk25 != null) {
        timeJdk(launcher, jdk25, training, workload);
      }
    }
    table.print(System.out);
    double lost = table.medianLostSeconds(WARM);
    if (floor) {
      double least =
          Math.min(table.medianLostSeconds(FLOOR), table.medianLostSeconds(FLOOR_WAITING));
      System.out.printf(
          "floor: %s s; the warm start loses %s times that%n",
          format(least, 3), format(lost / least, 2));
    }
    System.out.printf(
        "cache-free lost capacity: %s s, %s times the warm%nwarm lost capacity: %s s%n",
        format(table.medianLostSeconds(CACHE_FREE), 3),
        format(table.medianLostSeconds(CACHE_FREE) / lost, 1),
        format(lost, 3));
    return 0;
  }

  private void timeFleetwarm(Launcher launcher, Workload training, Workload workload)
      throws IOException, InterruptedException {
    Nodes nodes = Nodes.start(launcher.scratch(), NODES);
    Outcome canary = launcher.seed(nodes.cache(), training, longRuns.forCanaries());
    System.out.printf(
        "canary: saved %s entries in %s s%n",
        format(canary.statistic("published_saved"), 0), format(canary.curve().lengthSeconds(), 0));
    Map<String, Baselines.Start> baselines = prepareBaselines(launcher, training, workload);
    for (int repeat = 0; repeat < repeats; repeat++) {
      Yardstick cacheFree = yardstick(CACHE_FREE, launcher.cacheFree(0, onNextShard(workload)));
      for (int start = 0; start < warmStarts; start++) {
        Instance warm = launcher.cached(0, onNextShard(workload), nodes.cache());
        table.add(WARM, cacheFree.time(WARM, warm, longRuns.forSteadySpeed(warmSeconds)));
        for (Map.Entry<String, Baselines.Start> baseline : baselines.entrySet()) {
          String name = baseline.getKey();
          Instance other = baseline.getValue().launch(workload);
          table.add(name, cacheFree.time(name, other, longRuns.forSteadySpeed(warmSeconds)));
        }
      }
      if (interpreter) {
        Instance slow = launcher.interpreting(0, workload);
        table.add(
            INTERPRETER, cacheFree.time(INTERPRETER, slow, longRuns.forSteadySpeed(warmSeconds)));
      }
      table.add(CACHE_FREE, cacheFree.finish());
    }
    nodes.killAll();
  }

  /** These starts keep the workload's shard number, for which the floor's pack is made. */
  private Map<String, Baselines.Start> prepareBaselines(
      Launcher launcher, Workload training, Workload workload)
      throws IOException, InterruptedException {
    Map<String, Baselines.Start> starts = new LinkedHashMap<>();
    if (floor || profiles) {
      Baselines baselines = new Baselines(launcher, training, longRuns.forSteadySpeed());
      if (floor) {
        Baselines.Floors floors = baselines.floors(workload);
        starts.put(FLOOR, floors.unchecked());
        starts.put(FLOOR_WAITING, floors.waiting());
      }
      if (profiles) {
        starts.put(PROFILES, baselines.profiles(workload));
      }
    }
    return starts;
  }

  /** The JDK trains on the canary's requests, and is judged by its own full speed. */
  private void timeJdk(Launcher launcher, Path home, Workload training, Workload workload)
      throws IOException, InterruptedException {
    Path aotCache = launcher.scratch().folder().resolve("service.aot");
    List<String> train = List.of("-XX:AOTCacheOutput=" + aotCache);
    yardstick("JDK 25 training", launcher.stock(0, training, home, train)).finish();
    List<String> useCache = List.of("-XX:AOTMode=on", "-XX:AOTCache=" + aotCache);
    for (int repeat = 0; repeat < repeats; repeat++) {
      Yardstick plain = yardstick(JDK, launcher.stock(0, onNextShard(workload), home, List.of()));
      Instance trained = launcher.stock(0, onNextShard(workload), home, useCache);
      table.add(JDK_AOT, plain.time(JDK_AOT, trained, longRuns.forSteadySpeed()));
      table.add(JDK, plain.finish());
    }
  }

  private Yardstick yardstick(String name, Instance instance)
      throws IOException, InterruptedException {
    return new Yardstick(name, instance, longRuns.forSteadySpeed());
  }

  private Workload onNextShard(Workload workload) {
    return ownShard ? workload.onShard(++lastShard) : workload;
  }
}
