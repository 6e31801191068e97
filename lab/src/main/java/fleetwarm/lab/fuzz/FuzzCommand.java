package fleetwarm.lab.fuzz;

import fleetwarm.lab.fuzz.generator.Crowd;
import fleetwarm.lab.fuzz.generator.Latecomers;
import fleetwarm.lab.fuzz.generator.Sketches;
import fleetwarm.lab.fuzz.jvm.Batch;
import fleetwarm.lab.fuzz.process.Outcome;
import fleetwarm.lab.fuzz.program.Findings;
import fleetwarm.lab.fuzz.program.Scenario;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.stock.Jdk;
import fleetwarm.lab.support.Commands;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Checks a range of seeds, and reports the faults and what was exercised. */
@Command(
    name = "fleetwarm lab fuzz",
    description =
        "Generates guest programs, and compares the stock JVM, the interpreter, local code and"
            + " cached code on each, with forced exits, late entries and an audit of all claims.",
    footer = "%nExample: fleetwarm lab fuzz --first 4711 --programs 1 --print")
public final class FuzzCommand implements Callable<Integer> {
  private static final int PROGRESS_LINES = 20;

  @Option(names = "--programs", description = "How many programs to check.")
  int programs = 1000;

  @Option(names = "--first", description = "The first program's seed.")
  long first;

  @Option(names = "--threads", description = "How many programs, or batches, to check at once.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--print", description = "Print each program and its histories.")
  boolean print;

  @Option(
      names = "--java",
      description =
          "Check 'fleetwarm java' instead: a seeder and instances against plain java, with forced"
              + " deoptimization and verified collections.")
  boolean stock;

  @Option(names = "--batch", description = "With --java: how many programs share their JVMs.")
  int batch = 10;

  @Option(
      names = "--inherit",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "COMMAND",
      description =
          "With --java: the seeder starts from an earlier release's profiles. The command may change"
              + " them first. It gets the cache, that build, its main class and a seed.")
  @Nullable String inherit;

  @Option(names = "--jdk25", description = "With --java: the JDK, if not an installed one.")
  @Nullable Path jdk25;

  @Option(
      names = "--collectors",
      split = ",",
      defaultValue = "G1,Serial,Parallel",
      description = "With --java: those that batches take in turn. There is also Z.")
  List<String> collectors = List.of();

  @Option(
      names = "--launcher",
      paramLabel = "DIR",
      description = "With --java: check another version, as a built checkout or an installation.")
  @Nullable Path launcher;

  public static void main(String[] arguments) {
    Commands.runAndExit(new FuzzCommand(), arguments);
  }

  @Override
  public Integer call() throws InterruptedException, IOException {
    long startNanos = System.nanoTime();
    if (launcher != null) {
      Launcher.test(launcher);
    }
    Jdk jdk = stock ? Jdk.choose(jdk25) : null;
    int size = stock ? Math.max(1, batch) : 1;
    ExecutorService workers = Executors.newFixedThreadPool(Math.max(1, threads));
    List<Future<Findings>> results = new ArrayList<>();
    for (int i = 0; i < programs; i += size) {
      long seed = first + i;
      int seeds = Math.min(size, programs - i);
      results.add(workers.submit(() -> check(jdk, seed, seeds)));
    }
    workers.shutdown();
    Map<String, Long> totals = new TreeMap<>();
    int faults = 0;
    for (int i = 0; i < programs; i += size) {
      Findings findings = await(results.get(i / size), first + i);
      findings.counts().forEach((name, count) -> totals.merge(name, count, Long::sum));
      findings.faults().forEach(System.out::println);
      faults += findings.faults().size();
      int done = Math.min(i + size, programs);
      if (stock || done % Math.max(100, programs / PROGRESS_LINES) == 0) {
        System.err.printf("%,d of %,d programs, %d faults%n", done, programs, faults);
      }
    }
    totals.forEach(FuzzCommand::printTotal);
    System.out.printf(
        "%,d programs in %.0f s, %d faults%n",
        programs, (System.nanoTime() - startNanos) / 1e9, faults);
    return faults == 0 ? 0 : 1;
  }

  private Findings check(@Nullable Jdk jdk, long seed, int seeds)
      throws IOException, InterruptedException {
    for (int i = 0; print && i < seeds; i++) {
      List<Scenario> scenarios = new ArrayList<>(Differential.scenarios(seed + i));
      if (stock) {
        scenarios.add(Crowd.scenario(seed + i));
        scenarios.add(Latecomers.scenario(seed + i));
        scenarios.add(Sketches.plugins(seed + i));
        scenarios.add(Sketches.callers(seed + i));
        scenarios.add(Sketches.strays(seed + i));
      }
      for (Scenario scenario : scenarios) {
        System.out.printf(
            "%s// publisher: %s%n// consumer: %s%n",
            scenario.source(), scenario.publisher(), scenario.consumer());
      }
    }
    return jdk == null
        ? new Findings(Differential.check(seed), List.of())
        : Batch.check(jdk, collectors, seed / Math.max(1, batch), seed, seeds, inherit);
  }

  private Findings await(Future<Findings> result, long seed) throws InterruptedException {
    try {
      return result.get();
    } catch (ExecutionException e) {
      if (print) {
        e.printStackTrace();
      }
      return new Findings(Map.of(), List.of("seed " + seed + ": " + e.getCause()));
    }
  }

  private static void printTotal(String name, long total) {
    if (total != 0 && !name.endsWith("_ms") && !name.equals(Outcome.EXIT_POINTS)) {
      System.out.printf("%,15d  %s%n", total, name);
    }
  }
}
