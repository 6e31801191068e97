package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Gauge;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.measure.Timetable;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.services.WorkspaceOption;
import fleetwarm.lab.stock.AotCache;
import fleetwarm.lab.stock.JobOptions;
import fleetwarm.lab.stock.Jvm;
import fleetwarm.lab.stock.JvmOptions;
import fleetwarm.lab.stock.Notebook;
import fleetwarm.lab.stock.Oracle;
import fleetwarm.lab.support.Background;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times starts of one service on the stock JVM. */
@Command(
    name = "java",
    description =
        "Times starts on the stock JVM: plain JDK 25, and warm from a node that a seeder has"
            + " filled. Every answer is checked against plain java's. The last line is the warm lost capacity.",
    footer = {
      "%nExamples:",
      "  fleetwarm lab bench java --service shop --cores 4-7 --collector g1",
      "  fleetwarm lab bench java --steady --cores 3-7 --at-once 5",
      "  fleetwarm lab bench java --quick --cores 3-7 --at-once 5",
      "  fleetwarm lab bench java --requests requests.txt -- -jar service.jar --server.port={port}"
    })
final class JavaBenchCommand implements Callable<Integer> {
  enum Start {
    WARM,
    SEEDER,
    AOT,
    WARM_AOT
  }

  @Mixin JobOptions jobs = new JobOptions();
  @Mixin JvmOptions jvms = new JvmOptions();

  @Option(
      names = "--starts",
      split = ",",
      description = "Those to time beside plain java, of ${COMPLETION-CANDIDATES}.")
  List<Start> starts = List.of(Start.WARM);

  @Option(
      names = "--warm-option",
      description = "A JVM option for warm starts alone, for trying it out. May be repeated.")
  List<String> warmOptions = new ArrayList<>();

  @Option(
      names = "--floor",
      description =
          "Work out the floor from one more warm start, with perf. Later commands show it too.")
  boolean floor;

  @Mixin BenchOptions options = new BenchOptions();
  @Mixin Latencies latencies = new Latencies();
  @Mixin SeededCaches caches = new SeededCaches();

  @Option(
      names = "--prepare-only",
      description = "Record answers, train and seed, but time nothing.")
  boolean prepareOnly;

  @Mixin WorkspaceOption workspaceOption = new WorkspaceOption();

  private final List<Background<Cache>> seedings = new ArrayList<>();
  private final Map<Entrant, Path> floors = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    caches.check();
    Cores cores = options.open();
    try (Scratch scratch = new Scratch()) {
      System.out.println("Preparing the service and plain java's answers");
      Workspace workspace = workspaceOption.open(scratch);
      Oracle oracle = jvms.oracle(workspace);
      var subject =
          new StockSubject(
              jvms.jvm(workspace),
              oracle.check(jobs.training(workspace)),
              oracle.check(jobs.timed(workspace)),
              jvms.fleetwarmOptions());
      System.out.printf("%s; %s; %s%n", jobs, String.join(" ", subject.jvm().options()), cores);
      System.out.println(jvms.pages());
      Cores spare = options.spare(cores);
      cores.stepAside();

      var entrants = new Entrants(oracle.notebook(), spare, cores.count() / options.atOnce);
      Timetable timetable = null;
      if (latencies.wanted) {
        timetable = latencies.timetable(entrants.cold("plain", subject), scratch);
        subject = subject.on(timetable);
      }
      Entrant plain = entrants.cold("plain", subject);
      List<Entrant> others = new ArrayList<>();
      for (Start start : starts.stream().distinct().toList()) {
        others.add(entrants.of(start, subject));
      }
      if (prepareOnly) {
        for (Background<Cache> seeding : seedings) {
          seeding.await();
        }
        return 0;
      }
      if (timetable != null) {
        Latencies.run(
            Stream.concat(Stream.of(plain), others.stream()).toList(),
            cores.split(options.atOnce),
            timetable);
        return 0;
      }
      var bench = new Bench(options, subject, plain, others, spare);
      List<Column> columns = bench.run(workspace, cores).report(System.out);
      showFloors(columns, workspace, cores.split(options.atOnce).get(0));
      Standings.printLosses(columns, System.out);
    }
    return 0;
  }

  private void showFloors(List<Column> columns, Workspace workspace, Cores lane)
      throws IOException, InterruptedException {
    for (Map.Entry<Entrant, Path> kept : floors.entrySet()) {
      Entrant warm = kept.getKey();
      if (floor) {
        Floor.measure(
                warm,
                workspace.scratch(),
                new Lane(workspace, lane),
                options.atLeast(options.seconds))
            .write(kept.getValue());
      }
      for (Column column : columns) {
        if (column.name().equals(warm.name()) && Files.exists(kept.getValue())) {
          System.out.println(Floor.read(kept.getValue()).beside(column));
        }
      }
    }
  }

  /** Prepares each kind of start. Seeding goes on in the background, while the twins warm up. */
  private final class Entrants {
    private final Notebook notebook;
    private final Cores spare;
    private final int coresEach;

    Entrants(Notebook notebook, Cores spare, int coresEach) {
      this.notebook = notebook;
      this.spare = spare;
      this.coresEach = coresEach;
    }

    Entrant of(Start start, StockSubject subject) throws IOException, InterruptedException {
      return switch (start) {
        case WARM -> warm(Entrant.WARM, subject);
        case SEEDER -> new Entrant("seeder", Entrant.Kind.SEEDER, subject::seeder);
        case AOT -> cold(Entrant.AOT, trained(subject));
        case WARM_AOT -> warm(Entrant.WARM_AOT, trained(subject));
      };
    }

    Entrant cold(String name, StockSubject subject) throws IOException {
      return new Entrant(name, Entrant.Kind.COLD, subject::cacheFree, place("runs", subject));
    }

    private Path place(String kind, StockSubject subject) throws IOException {
      return notebook.place(
          kind + "-" + Gauge.scale() + "-on-" + coresEach, subject.jvm(), subject.timed().job());
    }

    private Entrant warm(String name, StockSubject subject) throws IOException {
      var cache =
          new Background<>(
              "seeding", () -> caches.open(subject, notebook, spare, options.atLeast(0)));
      seedings.add(cache);
      StockSubject warm = subject.withOptions(warmOptions);
      var entrant = new Entrant(name, Entrant.Kind.WARM, lane -> warm.warm(lane, cache.await()));
      floors.put(entrant, place(name.equals(Entrant.WARM) ? "floor" : "aot-floor", subject));
      return entrant;
    }

    private StockSubject trained(StockSubject subject) throws IOException, InterruptedException {
      StockSubject extracted = subject.extracted();
      Jvm trainer = subject.jvm().on(spare.pinToAll());
      Patience patience = options.atLeast(options.leastSeconds);
      return extracted.withOptions(
          AotCache.train(trainer, extracted.training(), notebook, patience));
    }
  }
}
