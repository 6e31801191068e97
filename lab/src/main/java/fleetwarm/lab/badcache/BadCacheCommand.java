package fleetwarm.lab.badcache;

import fleetwarm.lab.badcache.BadCache.Fault;
import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Figures;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Loopback;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Sample;
import fleetwarm.lab.services.ServiceOptions;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.support.Commands;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures how much later an instance starts when its cache is bad than when it has none. */
@Command(
    name = "fleetwarm lab bad-cache",
    description =
        "Times the first response, the first optimized code and the exit of 'serve' on one core, from"
            + " outside: cache-free, and against each kind of bad cache. Checks every response.",
    footer = "%nExample: fleetwarm lab bad-cache --runs 9 --core 3")
public final class BadCacheCommand implements Callable<Integer> {
  private static final String CACHE_FREE = "cache-free";

  @Mixin ServiceOptions serviceOptions = new ServiceOptions();

  @Option(names = "--runs", description = "Starts of each kind, taken in turn.")
  int runs = 7;

  @Option(names = "--core", description = "The instance's core. Default: the last.")
  @Nullable String core;

  @Option(names = "--seed-seconds", description = "How long a seeder fills the pack beforehand.")
  int seedSeconds = 15;

  private final Map<String, List<TimedStart>> starts = new LinkedHashMap<>();

  public static void main(String[] arguments) {
    Commands.runAndExit(new BadCacheCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Scratch scratch = new Scratch()) {
      Sample sample = serviceOptions.open(scratch);
      Workload workload = sample.workload(sample.ordinary(), new Traffic(Mix.RETAIL, 1, false));
      Launcher launcher = new Launcher(scratch, Cores.divide(core, 1));
      launcher.cores().stepAside();
      Cache real = seed(launcher, workload);
      for (int run = 1; run <= runs; run++) {
        System.err.println("Run " + run + " of " + runs);
        time(CACHE_FREE, launcher, workload, List.of(), Map.of());
        for (Fault fault : Fault.values()) {
          try (BadCache bad = new BadCache(fault, real.addresses(), scratch.folder())) {
            var options = Launcher.cacheOptions(workload, new Cache(bad.address(), real.keyFile()));
            String name = fault.name().toLowerCase(Locale.ROOT).replace('_', ' ');
            time(name, launcher, workload, options, bad.environment());
          }
        }
      }
      System.out.println(
          sample
              + ", "
              + launcher.cores()
              + "; ms: median (range), and the delays of the median and the p99");
      print();
      return 0;
    }
  }

  private Cache seed(Launcher launcher, Workload workload)
      throws IOException, InterruptedException {
    System.err.println("Seeding a node, so that there is a pack to break");
    Cache cache = Nodes.startHidden(launcher.scratch()).cache();
    Instance seeder = launcher.cached(0, workload, cache);
    Thread.sleep(seedSeconds * 1000L);
    String failure = seeder.finish().failure();
    if (failure != null) {
      throw new LabException("the seeder failed: " + failure);
    }
    return cache;
  }

  private void time(
      String name,
      Launcher launcher,
      Workload workload,
      List<String> cacheOptions,
      Map<String, String> environment)
      throws IOException, InterruptedException {
    String address = Loopback.freeAddresses(1).get(0);
    List<String> options = new ArrayList<>(cacheOptions);
    options.addAll(List.of("--listen", address));
    ProcessBuilder serve =
        Launcher.process(launcher.command(0, "serve", options, workload.guest()))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    serve.environment().putAll(environment);
    starts
        .computeIfAbsent(name, first -> new ArrayList<>())
        .add(TimedStart.of(launcher.scratch(), serve, address, workload));
  }

  private void print() {
    String row = "%-20s%-32s%-32s%s%n";
    System.out.printf(row, "cache", "first response", "first code", "exit");
    for (String name : starts.keySet()) {
      System.out.printf(
          row,
          name,
          cell(name, TimedStart::firstResponseMs),
          cell(name, TimedStart::firstCodeMs),
          cell(name, TimedStart::exitMs));
    }
  }

  private String cell(String name, ToDoubleFunction<TimedStart> figure) {
    var range = timed(name).stream().mapToDouble(figure).summaryStatistics();
    double median = Figures.median(timed(name).stream().mapToDouble(figure));
    double delay = median - Figures.median(timed(CACHE_FREE).stream().mapToDouble(figure));
    double tail = p99(name, figure) - p99(CACHE_FREE, figure);
    return "%.0f (%.0f-%.0f) %+.0f %+.0f"
        .formatted(median, range.getMin(), range.getMax(), delay, tail);
  }

  private double p99(String name, ToDoubleFunction<TimedStart> figure) {
    return Figures.percentile(timed(name).stream().mapToDouble(figure), 0.99);
  }

  private List<TimedStart> timed(String name) {
    return starts.getOrDefault(name, List.of());
  }
}
