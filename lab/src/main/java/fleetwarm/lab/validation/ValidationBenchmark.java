package fleetwarm.lab.validation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;

/** Runs every shape in every mode, each time in a new process, and prints the medians. */
public final class ValidationBenchmark {
  private static final String USAGE =
      """
      Usage: fleetwarm lab validation [RUNS]

      Times the checking and watching of made-up claims in new processes, and prints the median
      of RUNS runs (default 5) in milliseconds. Give it one core:

        taskset -c 0 fleetwarm lab validation

        old        all modules are initialized when the entries arrive
        young      every entry waits while the modules initialize
        one by one no ledger: every reference is checked, and nothing is watched
        discard    one change of fact that discards 1,000 routines""";

  private record Timing(double validateMs, double discardMs) {}

  private ValidationBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    String runs = arguments.length == 0 ? "5" : String.join(" ", arguments);
    if (runs.equals("--help")) {
      System.out.println(USAGE);
      return;
    }
    if (!runs.matches("[1-9][0-9]{0,2}")) {
      System.err.println("fleetwarm: RUNS must be from 1 to 999, not '" + runs + "'.\n" + USAGE);
      System.exit(2);
    }
    System.out.printf("Cores: %d%n", Runtime.getRuntime().availableProcessors());
    System.out.println(
        "shape                   routines  claims   facts     old   young  one by one  discard");
    Path file = Files.createTempFile("fleetwarm-validation", ".pack");
    file.toFile().deleteOnExit();
    for (Shape shape : Shape.values()) {
      printRow(shape, file, Integer.parseInt(runs));
    }
  }

  private static void printRow(Shape shape, Path file, int runs)
      throws IOException, InterruptedException {
    try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      Pack.generate(shape).write(out);
    }
    Timing old = median(file, Trial.Mode.OLD, runs);
    System.out.printf(
        Locale.ROOT,
        "%-23s %,8d %,7d %,7d %7.0f %7.0f %,11.0f %8.1f%n",
        shape.name().toLowerCase(Locale.ROOT).replace('_', ' '),
        shape.routines,
        shape.claimsPerRoutine,
        shape.facts,
        old.validateMs(),
        median(file, Trial.Mode.YOUNG, runs).validateMs(),
        median(file, Trial.Mode.CLAIM_BY_CLAIM, runs).validateMs(),
        old.discardMs());
  }

  private static Timing median(Path pack, Trial.Mode mode, int runs)
      throws IOException, InterruptedException {
    double[] validateMs = new double[runs];
    double[] discardMs = new double[runs];
    for (int run = 0; run < runs; run++) {
      String[] nanos = runTrial(pack, mode).strip().split(" ");
      validateMs[run] = Long.parseLong(nanos[0]) / 1e6;
      discardMs[run] = Long.parseLong(nanos[1]) / 1e6;
    }
    Arrays.sort(validateMs);
    Arrays.sort(discardMs);
    return new Timing(validateMs[runs / 2], discardMs[runs / 2]);
  }

  /** Runs a trial with the JVM options of a real instance. */
  private static String runTrial(Path pack, Trial.Mode mode)
      throws IOException, InterruptedException {
    Path launcher = Path.of(System.getProperty("fleetwarm.launcher"));
    Process trial =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + launcher.resolveSibling("conf/instance.options"),
                "-cp",
                System.getProperty("java.class.path"),
                Trial.class.getName(),
                pack.toString(),
                mode.name())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String output = new String(trial.getInputStream().readAllBytes(), UTF_8);
    if (trial.waitFor() != 0) {
      throw new IOException("the trial " + mode + " failed with status " + trial.exitValue());
    }
    return output;
  }
}
