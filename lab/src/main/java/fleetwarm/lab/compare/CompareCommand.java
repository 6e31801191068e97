package fleetwarm.lab.compare;

import fleetwarm.lab.bench.Lane;
import fleetwarm.lab.measure.CorePool;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Gauge;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.services.WorkspaceOption;
import fleetwarm.lab.stock.Checked;
import fleetwarm.lab.stock.Job;
import fleetwarm.lab.stock.JvmOptions;
import fleetwarm.lab.stock.Oracle;
import fleetwarm.lab.stock.StockSample;
import fleetwarm.lab.support.Background;
import fleetwarm.lab.support.Commands;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Judges a change by one short table. */
@Command(
    name = "fleetwarm lab compare",
    description =
        "Seeds each service several times with each variant, times warm starts from every seeder,"
            + " and pairs each with plain java. It keeps its cores busy, and checks every answer."
            + " The table goes to standard output, and each run's details to standard error.",
    footer = {
      "%nExamples:",
      "  fleetwarm lab compare --services payments,shop --shapes small,usual \\",
      "      --variant 'old ../old' --variant new --variant 'new+aot aot'",
      "  fleetwarm lab compare --variant usual --variant 'wide seeder:-XX:TypeProfileWidth=8'"
    })
public final class CompareCommand implements Callable<Integer> {
  /** Lets each seeder ask for its cores before the next, so they go in the order of the options. */
  private static final int QUEUEING_MS = 20;

  @Option(names = "--services", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  List<StockSample> services = List.of(StockSample.PAYMENTS);

  @Option(
      names = "--shapes",
      split = ",",
      description =
          "small is one core and the serial collector, usual is two cores and G1, and zgc two and ZGC.")
  List<Shape> shapes = List.of(Shape.SMALL);

  @Option(names = "--variant", description = Variant.HELP)
  List<String> variantTexts = new ArrayList<>();

  @Option(
      names = "--cores",
      description = "For all runs, such as 4-31 (default: all but an eighth).")
  @Nullable String coreList;

  @Option(names = "--size", description = "Of the cycles of requests: ${COMPLETION-CANDIDATES}.")
  Size size = Size.FULL;

  @Option(
      names = "--seeder-mix",
      description = "The timed one is retail. The requests always differ.")
  Mix seederMix = Mix.RETAIL;

  @Option(
      names = "--skip",
      paramLabel = "REGEX",
      description =
          "Leave out the rows whose 'SERVICE SHAPE VARIANT' has a match, such as 'shop usual|documents .* aot',"
              + " and the steps whose 'SERVICE SHAPE VARIANT SEEDER STEP' has one, such as 'old [23]|[23] floor'."
              + " A step is seed, start, floor or latency.")
  Pattern skipped = Pattern.compile("^$");

  @Option(
      names = "--within",
      paramLabel = "SECONDS",
      description = "After so long, print what has been measured and end.")
  int withinSeconds = 86_400;

  @Option(
      names = "--keep",
      paramLabel = "FOLDER",
      description =
          "Keep the seeded stores and the results there, and take only the steps that it lacks."
              + " It knows a variant by its name alone.")
  @Nullable Path kept;

  @Option(
      names = "--plots",
      paramLabel = "FOLDER",
      description = "Draw each row's median start beside plain java's. It needs --time-plain.")
  @Nullable Path plots;

  @Mixin Effort effort = new Effort();
  @Mixin JvmOptions jvms = new JvmOptions();
  @Mixin WorkspaceOption workspaceOption = new WorkspaceOption();

  /** One heat, its variants, and the work that ends when all its runs have. */
  private record Entry(Tally tally, List<Variant> variants, Background<Boolean> work) {}

  /** Some runs of a heat. */
  private interface Runs {
    void run() throws IOException, InterruptedException;
  }

  public static void main(String[] arguments) {
    Commands.runAndExit(new CompareCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    effort.check();
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(withinSeconds);
    List<Variant> variants = Variant.parseAll(variantTexts, jvms.fleetwarmOptions());
    Cores cores = Cores.divide(coreList, Integer.MAX_VALUE);
    var pool = new CorePool(cores);
    if (shapes.stream().anyMatch(shape -> shape.cores > cores.count())) {
      throw new LabException("the shapes usual and zgc need two --cores");
    }
    try (Scratch scratch = new Scratch()) {
      Workspace workspace = workspaceOption.open(scratch);
      Oracle oracle = jvms.oracle(workspace);
      List<Checked> works = prepare(workspace, oracle);
      if (effort.latencyPercent > 0 && works.stream().anyMatch(work -> work.job().isServer())) {
        require("wrk", "--latency");
      }
      if (effort.floor) {
        require("perf", "--floor");
      }
      var logbook = new Logbook(kept != null ? kept : scratch.folder().resolve("kept"), scratch);
      cores.stepAside();
      var gauge = new Gauge(workspace, cores);
      var venue =
          new Heat.Venue(
              pool, some -> new Lane(some, gauge.narrowed(cores, some)), oracle.notebook(), effort);
      List<Entry> entries = new ArrayList<>();
      for (int i = 0; i < services.size(); i++) {
        for (Shape shape : shapes) {
          var tally =
              new Tally((services.get(i) + " " + shape).toLowerCase(Locale.ROOT), logbook, skipped);
          List<Variant> chosen =
              variants.stream()
                  .filter(variant -> !skipped.matcher(tally.heat() + " " + variant.name()).find())
                  .toList();
          if (!chosen.isEmpty()) {
            var jvm = jvms.jvm(workspace, shape.collector);
            var heat =
                new Heat(
                    entries.size(),
                    tally,
                    venue,
                    shape,
                    jvm,
                    works.get(2 * i),
                    works.get(2 * i + 1));
            entries.add(new Entry(tally, chosen, begin(heat, tally, chosen)));
          }
        }
      }
      boolean isWhole = report(entries, deadlineNs);
      return isWhole && logbook.readings().noneMatch(each -> each.step() == Step.FAILURE) ? 0 : 1;
    }
  }

  /** Its first use comes late, and would void a row. */
  private static void require(String tool, String option) throws InterruptedException {
    try {
      new ProcessBuilder(tool, "--version").start().waitFor();
    } catch (IOException e) {
      throw new LabException(option + " needs " + tool + ": " + e.getMessage());
    }
  }

  /** For each service the seeders' work, and then the timed work. */
  private List<Checked> prepare(Workspace workspace, Oracle oracle)
      throws IOException, InterruptedException {
    List<Background<Checked>> works = new ArrayList<>();
    for (StockSample service : services) {
      for (Traffic traffic :
          List.of(new Traffic(seederMix, 1, false), new Traffic(Mix.RETAIL, 2, false))) {
        Job job = service.job(workspace, size, traffic, false);
        works.add(new Background<>("oracle", () -> oracle.check(job)));
      }
    }
    return Background.awaitAll(works);
  }

  private Background<Boolean> begin(Heat heat, Tally tally, List<Variant> variants)
      throws InterruptedException {
    List<Background<Boolean>> all = new ArrayList<>();
    // Variants take turns, so that each meets the same moods of the machine.
    for (int i = 0; i < effort.seeders * variants.size(); i++) {
      Variant variant = variants.get(i % variants.size());
      int seeder = 1 + i / variants.size();
      all.add(
          new Background<>(
              "brood", () -> attempt(tally, variant.name(), () -> heat.run(variant, seeder))));
      Thread.sleep(QUEUEING_MS);
    }
    if (effort.timesPlain(tally.heat()) && variants.stream().anyMatch(Variant::hasAot)) {
      all.add(
          new Background<>("rival", () -> attempt(tally, Tally.PLAIN_WITH_AOT, heat::runRival)));
    }
    for (int i = 1; i <= effort.twins; i++) {
      int number = i;
      Runs timing = () -> heat.timePlainRequests(number);
      all.add(new Background<>("latency", () -> attempt(tally, Tally.PLAIN, timing)));
    }
    return new Background<>(
        "heat",
        () -> {
          Background.awaitAll(all);
          return attempt(tally, Tally.PLAIN, heat::endTwins);
        });
  }

  /** A failure voids the figures of one variant in one heat, and the others' still stand. */
  private static boolean attempt(Tally tally, String variant, Runs runs)
      throws IOException, InterruptedException {
    try {
      runs.run();
      return true;
    } catch (IOException | RuntimeException e) {
      String cause = e instanceof LabException ? e.getMessage() : "" + e;
      System.err.printf("fleetwarm: %s %s: %s%n", tally.heat(), variant, cause);
      tally.add(variant, 0, Step.FAILURE, Double.NaN);
      return false;
    }
  }

  /** Tells whether all runs have ended in time. */
  private boolean report(List<Entry> entries, long deadlineNs)
      throws IOException, InterruptedException {
    boolean isWhole = true;
    for (Entry entry : entries) {
      isWhole &= entry.work().endsBy(deadlineNs);
    }
    var board = new Scoreboard(effort);
    entries.forEach(entry -> board.add(entry.tally(), entry.variants()));
    System.out.print(board);
    System.out.println(jvms.pages() + (isWhole ? "" : " Not all runs ended within the time."));
    for (Entry entry : entries) {
      for (Variant variant : entry.variants()) {
        if (plots != null) {
          Curves.draw(entry.tally(), variant.name(), plots);
        }
      }
    }
    return isWhole;
  }
}
