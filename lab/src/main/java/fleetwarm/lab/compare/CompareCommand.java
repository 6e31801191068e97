package fleetwarm.lab.compare;

import fleetwarm.lab.bench.Lane;
import fleetwarm.lab.bench.Timed;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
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
  @Option(names = "--services", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  List<StockSample> services = List.of(StockSample.PAYMENTS);

  @Option(
      names = "--shapes",
      split = ",",
      description = "small is one core and the serial collector, and usual is two cores and G1.")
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

  @Mixin Effort effort = new Effort();
  @Mixin JvmOptions jvms = new JvmOptions();
  @Mixin WorkspaceOption workspaceOption = new WorkspaceOption();

  private final Scoreboard board = new Scoreboard();
  private int status;

  /** The runs of one heat that are under way. */
  private record Runs(
      Heat heat,
      List<List<Background<Heat.Brood>>> broods,
      @Nullable Background<List<Timed>> rival) {}

  public static void main(String[] arguments) {
    Commands.runAndExit(new CompareCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    effort.check();
    List<Variant> variants = Variant.parseAll(variantTexts, jvms.fleetwarmOptions());
    Cores cores = Cores.divide(coreList, Integer.MAX_VALUE);
    var pool = new CorePool(cores);
    if (shapes.stream().anyMatch(shape -> shape.cores > cores.count())) {
      throw new LabException("the usual shape needs two --cores");
    }
    try (Scratch scratch = new Scratch()) {
      Workspace workspace = workspaceOption.open(scratch);
      Oracle oracle = jvms.oracle(workspace);
      List<Checked> works = prepare(workspace, oracle);
      cores.stepAside();
      var gauge = new Gauge(workspace, cores);
      var venue =
          new Heat.Venue(
              pool, some -> new Lane(some, gauge.narrowed(cores, some)), oracle.notebook(), effort);
      List<Runs> all = new ArrayList<>();
      for (int i = 0; i < services.size(); i++) {
        for (Shape shape : shapes) {
          String name = (services.get(i) + " " + shape).toLowerCase(Locale.ROOT);
          var jvm = jvms.withHugePages(workspace, shape.collector);
          all.add(
              begin(
                  new Heat(name, venue, shape, jvm, works.get(2 * i), works.get(2 * i + 1)),
                  variants));
        }
      }
      for (Runs runs : all) {
        score(runs, variants);
      }
    }
    System.out.print(board);
    System.out.println(jvms.pages());
    return status;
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

  private Runs begin(Heat heat, List<Variant> variants) {
    List<List<Background<Heat.Brood>>> broods = new ArrayList<>();
    variants.forEach(variant -> broods.add(new ArrayList<>()));
    // Variants take turns, so that each meets the same moods of the machine.
    for (int i = 0; i < effort.seeders * variants.size(); i++) {
      Variant variant = variants.get(i % variants.size());
      broods.get(i % variants.size()).add(new Background<>("brood", () -> heat.run(variant)));
    }
    boolean hasRival = effort.timePlain && variants.stream().anyMatch(Variant::hasAot);
    return new Runs(heat, broods, hasRival ? new Background<>("rival", heat::runRival) : null);
  }

  private void score(Runs runs, List<Variant> variants) throws IOException, InterruptedException {
    String heat = runs.heat().name();
    List<List<Heat.Brood>> broods = new ArrayList<>();
    for (int i = 0; i < variants.size(); i++) {
      try {
        broods.add(Background.awaitAll(runs.broods().get(i)));
      } catch (LabException e) {
        // Its figures are void, but the other variants' still stand.
        System.err.printf("fleetwarm: %s %s: %s%n", heat, variants.get(i).name(), e.getMessage());
        broods.add(List.of());
        status = 1;
      }
    }
    List<Timed> rival = runs.rival() == null ? List.of() : runs.rival().await();
    List<Timed> twins = runs.heat().endTwins();
    if (effort.timePlain) {
      board.addCold(heat, "plain", twins, twins);
    }
    if (!rival.isEmpty()) {
      board.addCold(heat, "plain+aot", rival, twins);
    }
    for (int i = 0; i < variants.size(); i++) {
      if (broods.get(i).isEmpty()) {
        board.addFailure(heat, variants.get(i).name());
      } else {
        board.addWarm(heat, variants.get(i).name(), broods.get(i), twins);
      }
    }
  }
}
