package fleetwarm.lab.compare;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.bench.Entrant;
import fleetwarm.lab.bench.Lane;
import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.CorePool;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Curve;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.stock.Checked;
import fleetwarm.lab.stock.Jvm;
import fleetwarm.lab.support.Background;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** Chains of releases of one service that seed themselves, and the plain twin that judges them. */
final class Succession {
  /** How long a chain is, and how each of its releases is seeded. */
  static final class Options {
    @Option(names = "--releases", description = "In each chain.")
    int releases = 2;

    @Option(names = "--seeders", description = "Instances of a release that start at once.")
    int seeders = 1;

    @Option(names = "--rate", description = "Requests a second for each of those; 0 is full load.")
    double rate;

    @Option(
        names = "--linger",
        description = "Seconds at full load once one is done. A real seeder goes on sampling.")
    int lingerSeconds;

    @Option(names = "--most-seconds", description = "A seeder or a run ends after this long.")
    int mostSeconds = 1200;
  }

  /** When nine tenths of a release's entries were saved, and when a seeder said it was done. */
  private record Seeding(int mostlyS, String doneS, long entries, Outcome seeder) {}

  private static final String DONE = "has saved the code for its traffic";
  private static final double MOST_ENTRIES = 0.9;
  private static final double START_SECONDS = 20;
  private static final double PAIR_SECONDS = 10;
  private static final int SMOOTHING_S = 4;
  private static final int PAIRING = 0;
  private static final int SEEDING = 1;
  private static final int STARTING = 2;

  private final Options options;
  private final Shape shape;
  private final Jvm jvm;
  private final List<Checked> works;
  private final CorePool pool;
  private final Function<Cores, Lane> lanes;
  private final Background<Lane.Settled> twin;
  private final Map<String, String[]> rows = new ConcurrentSkipListMap<>();

  /** Takes the seeders' work and the timed work of one build, and then of the other. */
  Succession(
      Options options,
      Shape shape,
      Jvm jvm,
      List<Checked> works,
      CorePool pool,
      Function<Cores, Lane> lanes) {
    this.options = options;
    this.shape = shape;
    this.jvm = jvm;
    this.works = works;
    this.pool = pool;
    this.lanes = lanes;
    var plain =
        new Entrant("plain", Entrant.Kind.COLD, own -> jvm.on(own.pinToAll()).plain(works.get(1)));
    twin = new Background<>("twin", () -> settle(plain));
  }

  boolean run(Variant variant, int chain) throws IOException, InterruptedException {
    Nodes node = startNode(variant);
    try {
      List<Background<Boolean>> starts = new ArrayList<>();
      for (int i = 0; i < options.releases; i++) {
        String name = "%s %d/%02d".formatted(variant.name(), chain, i + 1);
        Path version = Files.createTempDirectory(jvm.scratch().folder(), "");
        Files.writeString(version.resolve("Version.class"), name);
        List<String> code = List.of("--code", version.toString());
        Checked seen = works.get(2 * (i % 2));
        Checked timed = works.get(2 * (i % 2) + 1);
        Seeding seeding =
            pool.run(
                SEEDING,
                options.seeders * shape.cores,
                cores -> seed(variant, seen, node.cache(), code, cores));
        System.err.printf(
            "%s seeded in %s s; CPU %s %s%n",
            name, seeding.doneS, seeding.seeder.busyThreads(), seeding.seeder.statistics());
        var warm =
            new Entrant(
                name,
                Entrant.Kind.WARM,
                cores -> variant.start(jvm.on(cores.pinToAll()), timed, node.cache(), code));
        starts.add(new Background<>("start", () -> judge(warm, seeding)));
      }
      return !Background.awaitAll(starts).isEmpty();
    } finally {
      node.killAll();
    }
  }

  void endTwin() throws IOException, InterruptedException {
    twin.await().instance().finish().orThrow();
  }

  String table() {
    var grid = new Grid();
    grid.row("release", "90% s", "done s", "entries", "JIT s", "unserved s", "speed%", "lost s");
    rows.forEach(
        (name, cells) -> {
          grid.row(name);
          grid.cells(cells);
        });
    return grid.toString();
  }

  /** One at a time, or two might pick the same free port. */
  private synchronized Nodes startNode(Variant variant) throws IOException, InterruptedException {
    return Nodes.startOne(jvm.scratch(), variant.launcher());
  }

  private Seeding seed(Variant variant, Checked work, Cache cache, List<String> code, Cores cores)
      throws IOException, InterruptedException {
    long before = cache.entries();
    long startNs = System.nanoTime();
    List<Instance> seeders = new ArrayList<>();
    for (Cores own : cores.split(options.seeders)) {
      Instance seeder = variant.volunteer(jvm.on(own.pinToAll()), work, cache, code);
      if (options.rate > 0) {
        seeder.limitTo(options.rate);
      }
      seeders.add(seeder);
    }
    List<Long> bySecond = new ArrayList<>();
    do {
      TimeUnit.NANOSECONDS.sleep(
          startNs + (bySecond.size() + 1) * 1_000_000_000L - System.nanoTime());
      bySecond.add(cache.entries() - before);
      seeders.forEach(Instance::noteThreads);
    } while (!isOver(seeders) && bySecond.size() < options.mostSeconds);
    String done = (isOver(seeders) ? "" : ">") + bySecond.size();
    for (Instance seeder : seeders) {
      seeder.pause(); // Ends its curve.
      seeder.limitTo(Double.POSITIVE_INFINITY);
      seeder.resume();
    }
    TimeUnit.SECONDS.sleep(options.lingerSeconds);
    List<Outcome> outcomes = new ArrayList<>();
    for (Instance seeder : seeders) {
      outcomes.add(seeder.terminate().orThrow());
    }
    long entries = Collections.max(bySecond);
    long early = bySecond.stream().takeWhile(count -> count < MOST_ENTRIES * entries).count();
    return new Seeding((int) early + 1, done, entries, outcomes.get(0));
  }

  private static boolean isOver(List<Instance> seeders) throws IOException {
    for (Instance seeder : seeders) {
      if (seeder.hasFailed() || seeder.messages().contains(DONE)) {
        return true;
      }
    }
    return false;
  }

  private Lane.Settled settle(Entrant entrant) throws IOException, InterruptedException {
    var patience = new Patience(START_SECONDS, options.mostSeconds, System.err);
    return pool.run(
        STARTING, shape.cores, cores -> lanes.apply(cores).start(entrant, patience, null));
  }

  private boolean judge(Entrant warm, Seeding seeding) throws IOException, InterruptedException {
    Lane.Settled run = settle(warm);
    Lane.Settled plain = twin.await();
    double share;
    synchronized (twin) {
      share =
          pool.run(
              PAIRING,
              1,
              core -> lanes.apply(core).pair(plain.instance(), run.instance(), PAIR_SECONDS));
    }
    Outcome outcome = run.instance().finish().orThrow();
    System.err.printf("%s started warm: %s%n", warm.name(), outcome.statistics());
    Curve ofPlain = plain.instance().curve();
    double offered = options.rate > 0 ? options.rate : ofPlain.steadySpeed();
    rows.put(
        "(plain)",
        new String[] {
          "",
          "",
          "",
          format(plain.instance().compilerSeconds(), 0),
          format(unserved(ofPlain, offered), 1),
          "100",
          format(lostByOwnSpeed(plain), 1)
        });
    rows.put(
        warm.name(),
        new String[] {
          "" + seeding.mostlyS,
          "" + seeding.doneS,
          "" + seeding.entries,
          format(seeding.seeder.compilerSeconds(), 0),
          format(unserved(seeding.seeder.curve(), offered), 1),
          format(100 * share, 1),
          format(lostByOwnSpeed(run), 1)
        });
    return true;
  }

  private static double lostByOwnSpeed(Lane.Settled run) {
    Curve curve = run.timeline().curve();
    return curve.start(curve.steadySpeed()).lostSeconds();
  }

  /** The seconds' worth of requests that a run did not take, of so many a second. */
  private static double unserved(Curve curve, double offered) {
    double seconds = 0;
    for (int from = 0; from + SMOOTHING_S <= curve.lengthSeconds(); from += SMOOTHING_S) {
      seconds +=
          SMOOTHING_S * Math.max(0, 1 - curve.speedBetween(from, from + SMOOTHING_S) / offered);
    }
    return seconds;
  }
}
