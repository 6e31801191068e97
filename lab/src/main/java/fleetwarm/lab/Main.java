package fleetwarm.lab;

import fleetwarm.lab.badcache.BadCacheCommand;
import fleetwarm.lab.bench.BenchCommand;
import fleetwarm.lab.bench.DemoCommand;
import fleetwarm.lab.bench.KernelsCommand;
import fleetwarm.lab.bench.LatencyCommand;
import fleetwarm.lab.compare.CompareCommand;
import fleetwarm.lab.compare.ReleasesCommand;
import fleetwarm.lab.faults.FaultsCommand;
import fleetwarm.lab.fuzz.FuzzCommand;
import fleetwarm.lab.herd.HerdCommand;
import fleetwarm.lab.report.MergeCommand;
import fleetwarm.lab.rollout.RolloutCommand;
import fleetwarm.lab.services.GenerateCommand;
import fleetwarm.lab.soak.SoakCommand;
import fleetwarm.lab.validation.ValidationBenchmark;
import java.util.Arrays;
import java.util.List;

/** Hands {@code fleetwarm demo} and {@code fleetwarm lab COMMAND} to the command's own class. */
public final class Main {
  /** A command's {@code main}. It calls {@code System.exit} if its status is not 0. */
  private interface Body {
    void run(String[] arguments) throws Exception;
  }

  private record Command(String name, String summary, Body body) {}

  private static final Command[] COMMANDS = {
    new Command("validation", "time the checking of claims", ValidationBenchmark::main),
    new Command("bad-cache", "time starts against caches that fail", BadCacheCommand::main),
    new Command("demo", "show a cache-free and a warm start", DemoCommand::main),
    new Command("bench", "time cache-free and warm starts", BenchCommand::main),
    new Command("compare", "judge versions by several seeders each", CompareCommand::main),
    new Command("releases", "time the seeding of one release after another", ReleasesCommand::main),
    new Command(
        "kernels", "time small loops in each tier, or in shared code", KernelsCommand::main),
    new Command("latency", "time requests to 'serve' at a fixed rate", LatencyCommand::main),
    new Command("herd", "load the cache alone, beside nginx and etcd", HerdCommand::main),
    new Command("faults", "check the promises while nodes fail", FaultsCommand::main),
    new Command("rollout", "start a fleet while nodes fail", RolloutCommand::main),
    new Command("merge", "join the shares of a rollout into one report", MergeCommand::main),
    new Command("fuzz", "compare all tiers on generated programs", FuzzCommand::main),
    new Command("soak", "check many or long starts on the stock JVM", SoakCommand::main),
    new Command("generate", "write a sample service and its requests", GenerateCommand::main),
  };

  private Main() {}

  public static void main(String[] arguments) throws Exception {
    String name = arguments.length == 0 ? "--help" : arguments[0];
    for (Command command : COMMANDS) {
      if (command.name().equals(name)) {
        command.body().run(Arrays.copyOfRange(arguments, 1, arguments.length));
        return;
      }
    }
    if (!List.of("--help", "-h", "help").contains(name)) {
      System.err.println("fleetwarm: no lab command '" + name + "'. Try 'fleetwarm lab --help'.");
      System.exit(2);
    }
    System.out.println("Usage: fleetwarm lab COMMAND [OPTIONS]\n");
    for (Command command : COMMANDS) {
      System.out.printf("  %-12s %s%n", command.name(), command.summary());
    }
    System.out.println("\n'fleetwarm lab COMMAND --help' lists a command's options.");
  }
}
