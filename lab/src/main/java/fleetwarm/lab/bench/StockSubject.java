package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.measure.Timetable;
import fleetwarm.lab.stock.AotCache;
import fleetwarm.lab.stock.Checked;
import fleetwarm.lab.stock.Jvm;
import fleetwarm.lab.stock.Seeder;
import fleetwarm.lab.stock.Work;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A service on the stock JVM.
 *
 * @param fleetwarmOptions for {@code fleetwarm java}
 * @param timetable for the timed requests. Without one they are always waiting.
 */
record StockSubject(
    Jvm jvm,
    Checked training,
    Checked timed,
    List<String> fleetwarmOptions,
    @Nullable Timetable timetable)
    implements Subject {
  StockSubject(Jvm jvm, Checked training, Checked timed, List<String> fleetwarmOptions) {
    this(jvm, training, timed, fleetwarmOptions, null);
  }

  StockSubject on(Timetable fixedRate) {
    return new StockSubject(jvm, training, timed, fleetwarmOptions, fixedRate);
  }

  StockSubject withOptions(List<String> more) {
    return new StockSubject(jvm.withOptions(more), training, timed, fleetwarmOptions, timetable);
  }

  StockSubject extracted() throws IOException, InterruptedException {
    return new StockSubject(
        jvm,
        AotCache.extracted(jvm, training),
        AotCache.extracted(jvm, timed),
        fleetwarmOptions,
        timetable);
  }

  @Override
  public Instance cacheFree(Cores cores) throws IOException {
    return jvm.on(cores.pinToAll()).plain(work());
  }

  @Override
  public Instance warm(Cores cores, Cache cache) throws IOException {
    return jvm.on(cores.pinToAll()).cached(work(), cache, fleetwarmOptions);
  }

  /** A seeder on the timed requests, with an empty cache of its own. */
  Instance seeder(Cores cores) throws IOException, InterruptedException {
    Cache empty = Nodes.start(jvm.scratch(), Bench.NODES).cache();
    List<String> options = Stream.concat(fleetwarmOptions.stream(), Stream.of("--seed")).toList();
    return jvm.on(cores.pinToAll()).cached(work(), empty, options);
  }

  @Override
  public Outcome seed(Cores cores, Cache cache, Patience patience)
      throws IOException, InterruptedException {
    Duration limit = Duration.ofSeconds((long) patience.mostSeconds());
    return Seeder.seed(jvm.on(cores.pinToAll()), training, cache, fleetwarmOptions, limit);
  }

  @Override
  public double liveHeapMb(Instance instance) throws IOException, InterruptedException {
    return jvm.liveHeapMb(instance);
  }

  private Work work() {
    return timetable == null ? timed : timed.on(timetable);
  }
}
