package fleetwarm.lab.fuzz;

import fleetwarm.lab.fuzz.process.Outcome;
import fleetwarm.lab.fuzz.program.Scenario;
import fleetwarm.lab.support.Commands;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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

  @Option(names = "--threads", description = "How many programs to check at once.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--print", description = "Print each program and its histories.")
  boolean print;

  public static void main(String[] arguments) {
    Commands.runAndExit(new FuzzCommand(), arguments);
  }

  @Override
  public Integer call() throws InterruptedException {
    long startNanos = System.nanoTime();
    Map<String, Long> totals = new TreeMap<>();
    ExecutorService workers = Executors.newFixedThreadPool(Math.max(1, threads));
    List<Future<?>> results = new ArrayList<>();
    for (int i = 0; i < programs; i++) {
      long seed = first + i;
      results.add(workers.submit(() -> check(seed, totals)));
    }
    workers.shutdown();
    int faults = 0;
    for (int i = 0; i < programs; i++) {
      try {
        results.get(i).get();
      } catch (ExecutionException e) {
        faults++;
        System.out.println("seed " + (first + i) + ": " + e.getCause());
        if (print) {
          e.printStackTrace();
        }
      }
      if ((i + 1) % Math.max(100, programs / PROGRESS_LINES) == 0) {
        System.err.printf("%,d of %,d programs, %d faults%n", i + 1, programs, faults);
      }
    }
    totals.forEach(FuzzCommand::printTotal);
    System.out.printf(
        "%,d programs in %.0f s, %d faults%n",
        programs, (System.nanoTime() - startNanos) / 1e9, faults);
    return faults == 0 ? 0 : 1;
  }

  private void check(long seed, Map<String, Long> totals) {
    for (Scenario scenario : print ? Differential.scenarios(seed) : List.<Scenario>of()) {
      System.out.printf(
          "%s// publisher: %s%n// consumer: %s%n",
          scenario.source(), scenario.publisher(), scenario.consumer());
    }
    Map<String, Long> counts = Differential.check(seed);
    synchronized (totals) {
      counts.forEach((name, count) -> totals.merge(name, count, Long::sum));
    }
  }

  private static void printTotal(String name, long total) {
    if (total != 0 && !name.endsWith("_ms") && !name.equals(Outcome.EXIT_POINTS)) {
      System.out.printf("%,15d  %s%n", total, name);
    }
  }
}
