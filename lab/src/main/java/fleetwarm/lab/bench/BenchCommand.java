package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.services.Guest;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Sample;
import fleetwarm.lab.services.ServiceOptions;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.support.Commands;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times cache-free and warm starts of one service on the small runtime. */
@Command(
    name = "fleetwarm lab bench",
    description =
        "Seeds three nodes from a canary, then times cache-free and warm starts on one core. Every"
            + " answer is checked against the stock JVM. The last line is the warm lost capacity.",
    subcommands = JavaBenchCommand.class,
    footer = "%nExample: fleetwarm lab bench --core 3 --repeats 3")
public final class BenchCommand implements Callable<Integer> {
  @Mixin ServiceOptions serviceOptions = new ServiceOptions();

  @Option(names = "--mix", description = "One of ${COMPLETION-CANDIDATES}.")
  Mix mix = Mix.RETAIL;

  @Option(names = "--canary-mix", description = "The canary's mix, if it is another.")
  @Nullable Mix canaryMix;

  @Option(names = "--own-shard", description = "Give every instance its own shard number.")
  boolean ownShard;

  @Option(names = "--late-changes", description = "Load a plugin and flip a flag once hot.")
  boolean lateChanges;

  @Option(names = "--interpreter", description = "Also time --interpret-only.")
  boolean interpreter;

  @Mixin BenchOptions options = new BenchOptions();

  public static void main(String[] arguments) {
    Commands.runAndExit(new BenchCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Cores cores = options.open();
    try (Scratch scratch = new Scratch()) {
      System.out.println("Preparing the service and the stock JVM's answers");
      Sample sample = serviceOptions.open(scratch);
      SmallSubject subject = subject(sample, scratch);
      System.out.printf("%s, %s mix; %s%n", sample, mix.cohort(), cores);
      Cores spare = options.spare(cores);
      cores.stepAside();
      Cache cache =
          Bench.seed(subject, spare, Nodes.start(scratch, Bench.NODES).cache(), options.atLeast(0));

      List<Entrant> others = new ArrayList<>();
      others.add(new Entrant(Entrant.WARM, Entrant.Kind.WARM, lane -> subject.warm(lane, cache)));
      if (interpreter) {
        others.add(new Entrant("interpreter", Entrant.Kind.WARM, subject::interpreting));
      }
      var cacheFree = new Entrant("cache-free", Entrant.Kind.COLD, subject::cacheFree);
      Standings standings =
          new Bench(options, subject, cacheFree, others, spare).run(sample.workspace(), cores);
      Standings.printLosses(standings.report(System.out), System.out);
    }
    return 0;
  }

  private SmallSubject subject(Sample sample, Scratch scratch)
      throws IOException, InterruptedException {
    Workload training =
        sample.workload(
            sample.ordinary(), new Traffic(canaryMix == null ? mix : canaryMix, 1, false));
    Workload timed = sample.workload(sample.ordinary(), new Traffic(mix, 2, lateChanges));
    var shard = new AtomicInteger(Guest.FIRST_SHARD);
    return new SmallSubject(
        scratch, training, () -> ownShard ? timed.onShard(shard.incrementAndGet()) : timed);
  }
}
