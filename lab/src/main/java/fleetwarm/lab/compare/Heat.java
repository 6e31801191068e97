package fleetwarm.lab.compare;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.bench.Entrant;
import fleetwarm.lab.bench.Floor;
import fleetwarm.lab.bench.Judged;
import fleetwarm.lab.bench.Lane;
import fleetwarm.lab.bench.Timed;
import fleetwarm.lab.measure.CorePool;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Figures;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Timetable;
import fleetwarm.lab.stock.AotCache;
import fleetwarm.lab.stock.Checked;
import fleetwarm.lab.stock.Jvm;
import fleetwarm.lab.stock.Notebook;
import fleetwarm.lab.stock.Work;
import fleetwarm.lab.support.Background;
import fleetwarm.lab.support.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;

/**
 * All runs of one service in one shape. Its twins are plain instances that have warmed up and
 * paused. Each start of each variant runs alone, and then shares a core with the next free twin.
 */
final class Heat {
  /** What is nearest to a figure goes first, so that a deadline finds whole rows. */
  private static final int PAIRING = 0;

  private static final int WARMING = 1;
  private static final int STARTING = 2;
  private static final int PREPARING = 3;
  private static final int EXTRA = 4;
  private static final int MOST_HEATS = 1_000;

  private static final int PRIMING_MS = 1_000;

  /** What all heats share. */
  record Venue(CorePool pool, Function<Cores, Lane> lanes, Notebook notebook, Effort effort) {}

  private final int place;
  private final String name;
  private final Venue venue;
  private final Effort effort;
  private final Shape shape;
  private final Jvm jvm;
  private final Checked training;
  private final Checked timed;
  private final Tally tally;
  private final List<String> aotOptions = new ArrayList<>();
  private final List<Background<Lane.Settled>> twins = new CopyOnWriteArrayList<>();
  private final BlockingQueue<Background<Lane.Settled>> freeTwins = new LinkedBlockingQueue<>();

  /** Of two heats with the same kind of work, the one with the lower {@code place} goes first. */
  Heat(int place, Tally tally, Venue venue, Shape shape, Jvm jvm, Checked training, Checked timed) {
    this.place = place;
    this.tally = tally;
    name = tally.heat();
    this.venue = venue;
    this.effort = venue.effort();
    this.shape = shape;
    this.jvm = jvm;
    this.training = training;
    this.timed = timed;
  }

  /** Takes the steps that are missing for one seeder. */
  void run(Variant variant, int seeder) throws IOException, InterruptedException {
    int starts = tally.missing(variant.name(), seeder, Step.START, effort.starts);
    boolean floor = effort.floor && tally.lacks(variant.name(), seeder, Step.FLOOR);
    boolean latency = lacksLatency(variant.name(), seeder);
    if (starts > 0) {
      startTwins();
    }
    Checked seen = variant.hasAot() ? AotCache.extracted(jvm, training) : training;
    Checked work = variant.hasAot() ? AotCache.extracted(jvm, timed) : timed;
    Jvm own = variant.hasAot() ? trained(seen) : jvm;
    Path store = tally.logbook().store(name, variant.name(), seeder);
    if (tally.lacks(variant.name(), seeder, Step.SEED)) {
      tally.add(variant.name(), seeder, Step.SEED, seed(variant, own, seen, store));
    }
    if (!Files.exists(store) || !(starts > 0 || floor || latency)) {
      return;
    }
    Nodes node =
        onCores(STARTING, 1, core -> Nodes.resume(jvm.scratch(), store, variant.launcher()));
    try {
      var entrant =
          new Entrant(
              name + " " + variant.name(),
              Entrant.Kind.WARM,
              cores -> variant.start(own.on(cores.pinToAll()), work, node.cache(), List.of()));
      onCores(STARTING, 1, core -> prime(entrant.launch().on(core)));
      time(entrant, STARTING, starts, variant.name(), seeder);
      if (floor) {
        tally.add(variant.name(), seeder, Step.FLOOR, findFloor(entrant));
      }
      if (latency) {
        Work paced = work.on(timetable());
        timeRequests(
            variant.name(),
            seeder,
            cores -> variant.start(own.on(cores.pinToAll()), paced, node.cache(), List.of()));
      }
    } finally {
      node.killAll();
    }
  }

  /** Plain java with the JDK's AOT cache. */
  void runRival() throws IOException, InterruptedException {
    int starts = tally.missing(Tally.PLAIN_WITH_AOT, 1, Step.START, effort.twins);
    if (starts == 0) {
      return;
    }
    startTwins();
    Checked seen = AotCache.extracted(jvm, training);
    Checked work = AotCache.extracted(jvm, timed);
    Jvm trained = trained(seen);
    var entrant =
        new Entrant(
            name + " " + Tally.PLAIN_WITH_AOT,
            Entrant.Kind.COLD,
            cores -> trained.on(cores.pinToAll()).plain(work));
    time(entrant, PREPARING, starts, Tally.PLAIN_WITH_AOT, 1);
  }

  void timePlainRequests(int number) throws IOException, InterruptedException {
    if (lacksLatency(Tally.PLAIN, number)) {
      Work paced = timed.on(timetable());
      timeRequests(Tally.PLAIN, number, cores -> jvm.on(cores.pinToAll()).plain(paced));
    }
  }

  /** Call it once all starts have ended. */
  void endTwins() throws IOException, InterruptedException {
    for (Lane.Settled twin : Background.awaitAll(twins)) {
      tally.add(Tally.PLAIN, 1, Step.HEAP, end(twin, 1).liveHeapMb());
    }
  }

  private <T> T onCores(int rank, int count, CorePool.Task<T> task)
      throws IOException, InterruptedException {
    return venue.pool().run(rank * MOST_HEATS + place, count, task);
  }

  private boolean lacksLatency(String variant, int seeder) {
    return effort.latencyPercent > 0 && tally.lacks(variant, seeder, Step.LATENCY);
  }

  private synchronized void startTwins() {
    while (twins.size() < effort.twins) {
      var twin = new Background<>("twin", this::warmUpTwin);
      twins.add(twin);
      freeTwins.add(twin);
    }
  }

  /** Returns the seconds that it took. */
  private double seed(Variant variant, Jvm own, Checked seen, Path store)
      throws IOException, InterruptedException {
    Duration limit = Duration.ofSeconds((long) effort.mostSeconds);
    CorePool.Task<Outcome> seeding =
        cores -> {
          Path draft = Files.createTempDirectory(store.getParent(), "draft-");
          Nodes node = Nodes.resume(jvm.scratch(), draft, variant.launcher());
          try {
            Outcome outcome =
                variant.seed(own.on(cores.pinToAll()), seen, node.cache(), List.of(), limit);
            node.endInto(draft);
            Folders.delete(store);
            Files.move(draft, store);
            return outcome;
          } finally {
            node.killAll();
          }
        };
    Outcome seeder = onCores(PREPARING, effort.coresPerSeeder, seeding);
    double seconds = seeder.curve().lengthSeconds();
    System.err.printf(
        "%s %s seeded in %.0f s: %s%n", name, variant.name(), seconds, seeder.statistics());
    return seconds;
  }

  /** A node that has just started is slow with its first pack, so an untimed start gets that. */
  private static Outcome prime(Instance first) throws IOException, InterruptedException {
    while (first.answers() == 0 && !first.hasFailed()) {
      Thread.sleep(PRIMING_MS);
    }
    Thread.sleep(PRIMING_MS);
    return first.finish().orThrow();
  }

  private double findFloor(Entrant entrant) throws IOException, InterruptedException {
    CorePool.Task<Floor> sampling =
        cores ->
            Floor.measure(entrant, jvm.scratch(), venue.lanes().apply(cores), effort.patience());
    Floor floor = onCores(EXTRA, shape.cores, sampling);
    System.err.printf("%s: %s%n", entrant.name(), floor);
    return floor.seconds();
  }

  /** The same for all variants, so it waits for the twins that are under way. */
  private Timetable timetable() throws IOException, InterruptedException {
    if (tally.twins().isEmpty()) {
      startTwins();
    }
    Background.awaitAll(twins);
    double fullSpeed =
        Figures.median(
            tally.twins().stream()
                .mapToDouble(twin -> twin.timeline().uncorrected().steadySpeed()));
    return new Timetable(
        jvm.scratch(), fullSpeed * effort.latencyPercent / 100, effort.latencySeconds);
  }

  private void timeRequests(String variant, int seeder, CorePool.Task<Instance> launch)
      throws IOException, InterruptedException {
    CorePool.Task<double[]> timing =
        cores -> {
          Instance instance = launch.runOn(cores);
          double[] latenciesMs = instance.awaitLatenciesMs();
          instance.finish().orThrow();
          return latenciesMs;
        };
    double[] latenciesMs = onCores(EXTRA + seeder, shape.cores, timing);
    double p99 = Figures.percentile(Arrays.stream(latenciesMs), 0.99);
    System.err.printf(
        "%s %s: the p99 of %d requests was %s ms%n",
        name, variant, latenciesMs.length, format(p99, 0));
    tally.add(variant, seeder, Step.LATENCY, p99);
  }

  /** The JVM with the JDK's AOT cache of that work. One caller trains it, and the others wait. */
  private Jvm trained(Checked seen) throws IOException, InterruptedException {
    CorePool.Task<List<String>> train =
        cores ->
            AotCache.train(jvm.on(cores.pinToAll()), seen, venue.notebook(), effort.patience());
    synchronized (aotOptions) {
      if (aotOptions.isEmpty()) {
        aotOptions.addAll(onCores(PREPARING, effort.coresPerSeeder, train));
      }
      return jvm.withOptions(List.copyOf(aotOptions));
    }
  }

  private Lane.Settled warmUpTwin() throws IOException, InterruptedException {
    var plain =
        new Entrant(name + " plain", Entrant.Kind.COLD, own -> jvm.on(own.pinToAll()).plain(timed));
    Lane.Settled twin =
        onCores(
            WARMING,
            effort.timesPlain(name) ? shape.cores : shape.cores + 1,
            cores -> {
              Cores rest = cores.without(shape.cores);
              return venue
                  .lanes()
                  .apply(cores.first(shape.cores))
                  .start(plain, effort.patience(), rest.numbers().isEmpty() ? null : rest);
            });
    tally.add(
        Tally.PLAIN,
        1,
        effort.timesPlain(name) ? Step.START : Step.TWIN,
        new Timed(twin.instance().outcome(), twin.timeline(), 1, twin.residentMb(), Double.NaN));
    return twin;
  }

  private void time(Entrant entrant, int rank, int count, String variant, int seeder)
      throws IOException, InterruptedException {
    List<Background<Timed>> starts = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      starts.add(
          new Background<>(
              "start",
              () -> {
                Timed run = time(entrant, rank);
                tally.add(variant, seeder, Step.START, run);
                return run;
              }));
    }
    Background.awaitAll(starts);
  }

  private Timed time(Entrant entrant, int rank) throws IOException, InterruptedException {
    Lane.Settled run =
        onCores(
            rank,
            shape.cores,
            cores -> venue.lanes().apply(cores).start(entrant, effort.patience(), null));
    Background<Lane.Settled> twin = freeTwins.take();
    try {
      Instance plain = twin.await().instance();
      return onCores(
          PAIRING,
          1,
          core ->
              end(run, venue.lanes().apply(core).pair(plain, run.instance(), effort.pairSeconds)));
    } finally {
      freeTwins.add(twin);
    }
  }

  private Timed end(Lane.Settled run, double share) throws IOException, InterruptedException {
    double liveHeapMb = jvm.liveHeapMb(run.instance());
    Outcome outcome = run.instance().finish().orThrow();
    var timed = new Timed(outcome, run.timeline(), share, run.residentMb(), liveHeapMb);
    System.err.printf(
        "%s: lost %s s by its own speed, then %s%% of its twin; CPU %s %s%n",
        run.entrant().name(),
        format(new Judged(timed, 1).startByOwnSpeed().lostSeconds(), 2),
        format(100 * share, 1),
        outcome.busyThreads(),
        outcome.statistics());
    return timed;
  }
}
