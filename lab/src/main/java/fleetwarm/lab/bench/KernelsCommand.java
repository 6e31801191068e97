package fleetwarm.lab.bench;

import static fleetwarm.lab.measure.Figures.format;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.compare.JavaKernelsCommand;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.services.Guest;
import fleetwarm.lab.services.Sources;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.Commands;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows that neither tier is slow in a way that would flatter the cache. */
@Command(
    name = "fleetwarm lab kernels",
    description = "Times plain loops and calls under java -Xint, interpreted, and optimized.",
    subcommands = JavaKernelsCommand.class,
    footer = "%nExample: fleetwarm lab kernels --core 3 --kernels sieve,sort")
public final class KernelsCommand implements Callable<Integer> {
  private static final String ROW = "%-16s%14s%14s%14s%14s%14s%n";

  @Option(names = "--kernels", split = ",", description = "Which to time.")
  List<String> kernels = List.of("sieve", "matrix", "sort", "recursion", "interfaces", "lists");

  @Option(names = "--millis", description = "How long each runs. Its fastest batch counts.")
  int millis = 2_500;

  @Option(names = "--core", description = "The core to time on (default: the last).")
  @Nullable String core;

  private record Timing(String result, double millis) {}

  public static void main(String[] arguments) {
    Commands.runAndExit(new KernelsCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Scratch scratch = new Scratch()) {
      Launcher launcher = new Launcher(scratch, Cores.divide(core, 1));
      Guest guest =
          new Workspace(scratch.folder(), scratch).build(new Sources("kernels", "kernels.Kernels"));
      launcher.cores().stepAside();
      System.out.printf(
          ROW, "ms a batch", "java -Xint", "interpreted", "optimized", "int./-Xint", "int./opt.");
      double slowdown = 1;
      double speedup = 1;
      for (String kernel : kernels) {
        Timing stock = time(launcher, guest, kernel, Workspace.stockJava(), "-Xint");
        Timing slow = time(launcher, guest, kernel, Launcher.script(), "run", "--interpret-only");
        Timing fast = time(launcher, guest, kernel, Launcher.script(), "run");
        if (!slow.result().equals(stock.result()) || !fast.result().equals(stock.result())) {
          throw new LabException(kernel + " gave differing results: " + List.of(stock, slow, fast));
        }
        slowdown *= slow.millis() / stock.millis();
        speedup *= slow.millis() / fast.millis();
        System.out.printf(
            ROW,
            kernel,
            format(stock.millis(), 2),
            format(slow.millis(), 2),
            format(fast.millis(), 2),
            format(slow.millis() / stock.millis(), 2),
            format(slow.millis() / fast.millis(), 2));
      }
      System.out.printf(ROW, "geometric mean", "", "", "", root(slowdown), root(speedup));
      return 0;
    }
  }

  private String root(double product) {
    return format(Math.pow(product, 1.0 / kernels.size()), 2);
  }

  private Timing time(Launcher launcher, Guest guest, String kernel, String... runner)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(launcher.cores().pin(0));
    command.addAll(List.of(runner));
    command.addAll(List.of("-Dkernel=" + kernel, "-Dmillis=" + millis));
    command.addAll(List.of("-cp", guest.jar().toString(), guest.mainClass()));
    ProcessBuilder builder = Launcher.process(command);
    Process process =
        launcher.scratch().start(builder.redirectError(ProcessBuilder.Redirect.INHERIT));
    String[] words = new String(process.getInputStream().readAllBytes(), UTF_8).strip().split(" ");
    if (process.waitFor() != 0) {
      throw new LabException(String.join(" ", command) + " failed");
    }
    return new Timing(words[0], Long.parseLong(words[1]) / 1e6);
  }
}
