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
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;

/**
 * All runs of one service in one shape. Its twins are plain instances that have warmed up and
 * paused. Each start of each variant runs alone, and then shares a core with the next free twin.
 */
final class Heat {
  /** What is nearest to a figure goes first, so that a deadline finds whole rows. */
  private static final int PAIRING = 0;

  private static final int STARTING = 1;
  private static final int PREPARING = 2;
  private static final int EXTRA = 3;

  /** What all heats share. */
  record Venue(CorePool pool, Function<Cores, Lane> lanes, Notebook notebook, Effort effort) {}

  private final String name;
  private final Venue venue;
  private final Effort effort;
  private final Shape shape;
  private final Jvm jvm;
  private final Checked training;
  private final Checked timed;
  private final Tally tally;
  private final List<Background<Lane.Settled>> twins = new ArrayList<>();
  private final BlockingQueue<Background<Lane.Settled>> freeTwins = new LinkedBlockingQueue<>();

  /** Starts the twins. */
  Heat(Tally tally, Venue venue, Shape shape, Jvm jvm, Checked training, Checked timed) {
    this.tally = tally;
    name = tally.heat();
    this.venue = venue;
    this.effort = venue.effort();
    this.shape = shape;
    this.jvm = jvm;
    this.training = training;
    this.timed = timed;
    for (int i = 0; i < effort.twins; i++) {
      twins.add(new Background<>("twin", this::warmUpTwin));
    }
    freeTwins.addAll(twins);
  }

  /** Seeds, and times the starts. */
  void run(Variant variant) throws IOException, InterruptedException {
    Checked seen = variant.hasAot() ? AotCache.extracted(jvm, training) : training;
    Checked work = variant.hasAot() ? AotCache.extracted(jvm, timed) : timed;
    List<String> forSeeder =
        switch (variant.aot()) {
          case NONE -> List.of();
          case PREPARED -> prepare(variant, seen);
          case SEEDED -> List.of("--aot=" + Files.createTempDirectory(jvm.scratch().folder(), ""));
        };
    List<Nodes> node = new ArrayList<>();
    try {
      Duration limit = Duration.ofSeconds((long) effort.mostSeconds);
      CorePool.Task<Outcome> seeding =
          cores -> {
            node.add(Nodes.startOne(jvm.scratch(), variant.launcher()));
            return variant.seed(
                jvm.on(cores.pinToAll()), seen, node.get(0).cache(), forSeeder, limit);
          };
      Outcome seeder = venue.pool().run(PREPARING, effort.coresPerSeeder, seeding);
      System.err.printf(
          "%s %s seeded in %.0f s: %s%n",
          name, variant.name(), seeder.curve().lengthSeconds(), seeder.statistics());
      CorePool.Task<List<String>> fetching =
          cores ->
              AotCache.fetch(
                  jvm.withLauncher(variant.launcher())
                      .withOptions(variant.warm().java())
                      .on(cores.pinToAll()),
                  work.job(),
                  node.get(0).cache());
      List<String> aot =
          variant.aot() == Variant.Aot.SEEDED
              ? venue.pool().run(PAIRING, shape.cores, fetching)
              : forSeeder;
      var entrant =
          new Entrant(
              name + " " + variant.name(),
              Entrant.Kind.WARM,
              cores -> variant.start(jvm.on(cores.pinToAll()), work, node.get(0).cache(), aot));
      time(entrant, STARTING, effort.starts, tally.addSeeder(variant.name(), seeder));
      if (effort.floor) {
        findFloor(variant.name(), entrant);
      }
      if (effort.latencyPercent > 0) {
        Work paced = work.on(timetable());
        timeRequests(
            variant.name(),
            cores -> variant.start(jvm.on(cores.pinToAll()), paced, node.get(0).cache(), aot));
      }
    } finally {
      for (Nodes started : node) {
        started.killAll();
      }
    }
  }

  /** Plain java with the JDK's AOT cache. */
  void runRival() throws IOException, InterruptedException {
    Checked seen = AotCache.extracted(jvm, training);
    Checked work = AotCache.extracted(jvm, timed);
    CorePool.Task<List<String>> train =
        cores ->
            AotCache.train(jvm.on(cores.pinToAll()), seen, venue.notebook(), effort.patience());
    Jvm trained = jvm.withOptions(venue.pool().run(PREPARING, effort.coresPerSeeder, train));
    var entrant =
        new Entrant(
            name + " plain+aot",
            Entrant.Kind.COLD,
            cores -> trained.on(cores.pinToAll()).plain(work));
    time(entrant, PREPARING, effort.twins, tally.rivals());
  }

  void timePlainRequests() throws IOException, InterruptedException {
    Work paced = timed.on(timetable());
    timeRequests(Tally.TWINS, cores -> jvm.on(cores.pinToAll()).plain(paced));
  }

  /** Call it once all starts have ended. */
  void endTwins() throws IOException, InterruptedException {
    for (Lane.Settled twin : Background.awaitAll(twins)) {
      end(twin, 1);
    }
  }

  private void findFloor(String variant, Entrant entrant) throws IOException, InterruptedException {
    CorePool.Task<Floor> sampling =
        cores ->
            Floor.measure(entrant, jvm.scratch(), venue.lanes().apply(cores), effort.patience());
    Floor floor = venue.pool().run(EXTRA, shape.cores, sampling);
    System.err.printf("%s: %s%n", entrant.name(), floor);
    tally.floors().add(new Tally.Reading(variant, floor.seconds()));
  }

  /** The same for all variants. It waits for the first twin. */
  private Timetable timetable() throws IOException, InterruptedException {
    double fullSpeed = twins.get(0).await().timeline().uncorrected().steadySpeed();
    return new Timetable(
        jvm.scratch(), fullSpeed * effort.latencyPercent / 100, effort.latencySeconds);
  }

  private void timeRequests(String variant, CorePool.Task<Instance> launch)
      throws IOException, InterruptedException {
    CorePool.Task<double[]> timing =
        cores -> {
          Instance instance = launch.runOn(cores);
          double[] latenciesMs = instance.awaitLatenciesMs();
          instance.finish().orThrow();
          return latenciesMs;
        };
    double[] latenciesMs = venue.pool().run(EXTRA, shape.cores, timing);
    double p99 = Figures.percentile(Arrays.stream(latenciesMs), 0.99);
    System.err.printf(
        "%s %s: the p99 of %d requests was %s ms%n",
        name, variant, latenciesMs.length, format(p99, 0));
    tally.p99s().add(new Tally.Reading(variant, p99));
  }

  private synchronized List<String> prepare(Variant variant, Checked seen)
      throws IOException, InterruptedException {
    Jvm own = jvm.withLauncher(variant.launcher());
    return venue
        .pool()
        .run(
            PAIRING,
            effort.coresPerSeeder,
            cores -> AotCache.prepare(own.on(cores.pinToAll()), seen, venue.notebook()));
  }

  private Lane.Settled warmUpTwin() throws IOException, InterruptedException {
    var plain =
        new Entrant(name + " plain", Entrant.Kind.COLD, own -> jvm.on(own.pinToAll()).plain(timed));
    Lane.Settled twin =
        venue
            .pool()
            .run(
                PREPARING,
                effort.timesPlain(name) ? shape.cores : shape.cores + 1,
                cores -> {
                  Cores rest = cores.without(shape.cores);
                  return venue
                      .lanes()
                      .apply(cores.first(shape.cores))
                      .start(plain, effort.patience(), rest.numbers().isEmpty() ? null : rest);
                });
    tally
        .plain()
        .add(
            new Timed(
                twin.instance().outcome(), twin.timeline(), 1, twin.residentMb(), Double.NaN));
    return twin;
  }

  private void time(Entrant entrant, int rank, int count, List<Timed> results)
      throws IOException, InterruptedException {
    List<Background<Boolean>> starts = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      starts.add(new Background<>("start", () -> results.add(time(entrant, rank))));
    }
    Background.awaitAll(starts);
  }

  private Timed time(Entrant entrant, int rank) throws IOException, InterruptedException {
    Lane.Settled run =
        venue
            .pool()
            .run(
                rank,
                shape.cores,
                cores -> venue.lanes().apply(cores).start(entrant, effort.patience(), null));
    Background<Lane.Settled> twin = freeTwins.take();
    try {
      Instance plain = twin.await().instance();
      return venue
          .pool()
          .run(
              PAIRING,
              1,
              core ->
                  end(
                      run,
                      venue.lanes().apply(core).pair(plain, run.instance(), effort.pairSeconds)));
    } finally {
      freeTwins.add(twin);
    }
  }

  private static Timed end(Lane.Settled run, double share)
      throws IOException, InterruptedException {
    Outcome outcome = run.instance().finish().orThrow();
    var timed = new Timed(outcome, run.timeline(), share, run.residentMb(), Double.NaN);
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
