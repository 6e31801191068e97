package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;
import static fleetwarm.lab.measure.Figures.percentile;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonParser;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.FixedRateLoad;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.LongRuns;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures what a young instance's callers wait. */
@Command(
    name = "fleetwarm lab latency",
    description =
        "Sends requests to a cache-free and to a warm 'serve' at a fixed rate from the moment each"
            + " is ready, checks every answer, and prints latencies: over the first seconds, and"
            + " just after a plugin load has discarded code.",
    footer = "%nExample: fleetwarm lab latency --core 3 --rate 10000")
public final class LatencyCommand implements Callable<Integer> {
  private static final String ROW = "%-44s%10s%10s%10s%10s%n";
  private static final int AFTER_PLUGIN_S = 2;
  private static final int READY_POLL_MS = 5;

  @Mixin ServiceOptions serviceOptions = new ServiceOptions();

  @Option(names = "--rate", description = "Requests a second.")
  int rate = 10_000;

  @Option(names = "--seconds", description = "The length of the first period.")
  int seconds = 30;

  @Option(names = "--core", description = "The instances' core (default: the last).")
  @Nullable String core;

  public static void main(String[] arguments) {
    Commands.runAndExit(new LatencyCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rate < 1 || seconds < 1) {
      throw new LabException("--rate and --seconds must be 1 or more");
    }
    try (Scratch scratch = new Scratch()) {
      Launcher launcher = new Launcher(scratch, Cores.divide(core, 1));
      Sample sample = serviceOptions.open(scratch);
      Workload training = sample.workload(sample.ordinary(), new Traffic(Mix.RETAIL, 1, false));
      Workload workload = sample.workload(sample.ordinary(), new Traffic(Mix.RETAIL, 2, true));
      System.out.printf("%s at %s requests/s; %s%n", sample, rate, launcher.cores());
      launcher.cores().stepAside();
      Nodes nodes = Nodes.start(scratch, 3);
      launcher.seed(nodes.cache(), training, new LongRuns().forCanaries());

      System.out.printf("%n" + ROW, "milliseconds", "p50", "p99", "p99.9", "max");
      measure("cache-free", launcher, workload, List.of());
      measure("warm", launcher, workload, Launcher.cacheOptions(workload, nodes.cache()));
      return 0;
    }
  }

  private void measure(String name, Launcher launcher, Workload workload, List<String> cacheOptions)
      throws IOException, InterruptedException {
    String address = Loopback.freeAddresses(1).get(0);
    Path statistics = launcher.scratch().newFile(".json");
    List<String> options = new ArrayList<>(cacheOptions);
    options.addAll(List.of("--listen", address, "--stats", statistics.toString()));
    List<String> command = launcher.command(0, "serve", options, workload.guest());
    long launchNs = System.nanoTime();
    Process server = launcher.scratch().start(Launcher.process(command).inheritIO());
    while (!Loopback.isReady(address)) {
      if (!server.isAlive()) {
        throw new LabException("'serve' ended with status " + server.exitValue());
      }
      Thread.sleep(READY_POLL_MS);
    }
    double readySeconds = (System.nanoTime() - launchNs) / 1e9;

    int plugin = firstPluginLoad(workload);
    double length = Math.max(seconds, plugin / rate + AFTER_PLUGIN_S + 1);
    double[] latenciesMs = new FixedRateLoad(workload, rate, length).run(address);
    server.destroy();
    server.waitFor();

    System.out.printf(
        "%s: ready after %s s, %s routines discarded%n",
        name,
        format(readySeconds, 2),
        JsonParser.parseString(Files.readString(statistics)).getAsJsonObject().get("invalidated"));
    print("  the first " + seconds + " s", latenciesMs, 0, seconds * rate);
    if (plugin >= 0) {
      print(
          "  " + AFTER_PLUGIN_S + " s from a plugin load",
          latenciesMs,
          plugin,
          AFTER_PLUGIN_S * rate);
    }
  }

  /** The number of the first request that loads a plugin, or -1. */
  private static int firstPluginLoad(Workload workload) {
    return new String(workload.requests().opening(), UTF_8)
        .lines()
        .map(request -> request.startsWith("plugin "))
        .toList()
        .indexOf(true);
  }

  private static void print(String period, double[] latenciesMs, int from, int count) {
    List<String> cells = new ArrayList<>(List.of(period));
    for (double share : new double[] {0.5, 0.99, 0.999, 1}) {
      cells.add(format(percentile(Arrays.stream(latenciesMs, from, from + count), share), 2));
    }
    System.out.printf(ROW, cells.toArray());
  }
}
