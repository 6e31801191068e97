package fleetwarm.lab.compare;

import fleetwarm.lab.bench.Lane;
import fleetwarm.lab.measure.CorePool;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Gauge;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Oddity;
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
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times what a release gains by the profiles of the one before. */
@Command(
    name = "fleetwarm lab releases",
    description =
        "Has one release of a service after another seed itself in the same cache, with --auto-seed."
            + " A warm start of each then shares a core with plain java. Each release differs from"
            + " the last in a hot method, and every answer is checked.",
    footer = {"%nExample: fleetwarm lab releases --service shop --releases 3 --rate 1000"})
public final class ReleasesCommand implements Callable<Integer> {
  @Option(names = "--service", description = "One of ${COMPLETION-CANDIDATES}.")
  StockSample service = StockSample.PAYMENTS;

  @Option(
      names = "--shape",
      description = "small is one core and the serial collector, and usual is two cores and G1.")
  Shape shape = Shape.SMALL;

  @Option(names = "--variant", description = Variant.HELP)
  List<String> variantTexts = new ArrayList<>();

  @Option(
      names = "--cores",
      description = "For all runs, such as 4-31 (default: all but an eighth).")
  @Nullable String coreList;

  @Option(names = "--size", description = "Of the cycles of requests: ${COMPLETION-CANDIDATES}.")
  Size size = Size.FULL;

  @Option(names = "--chains", description = "Series of releases for each variant.")
  int chains = 1;

  @Option(
      names = "--within",
      paramLabel = "SECONDS",
      description = "After so long, print what has been measured and end.")
  int withinSeconds = 86_400;

  @Mixin Succession.Options options = new Succession.Options();
  @Mixin JvmOptions jvms = new JvmOptions();
  @Mixin WorkspaceOption workspaceOption = new WorkspaceOption();

  public static void main(String[] arguments) {
    Commands.runAndExit(new ReleasesCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (chains < 1 || options.releases < 1 || options.seeders < 1 || !(options.rate >= 0)) {
      throw new LabException("--chains, --releases, --seeders and --rate must be more than 0");
    }
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(withinSeconds);
    List<Variant> variants = Variant.parseAll(variantTexts, jvms.fleetwarmOptions());
    if (variants.stream().anyMatch(Variant::hasAot)) {
      throw new LabException("this command takes no variant with an AOT cache");
    }
    Cores cores = Cores.divide(coreList, Integer.MAX_VALUE);
    try (Scratch scratch = new Scratch()) {
      Workspace workspace = workspaceOption.open(scratch);
      List<Checked> works = prepare(workspace);
      cores.stepAside();
      var gauge = new Gauge(workspace, cores);
      var succession =
          new Succession(
              options,
              shape,
              jvms.jvm(workspace, shape.collector),
              works,
              new CorePool(cores),
              some -> new Lane(some, gauge.narrowed(cores, some)));
      List<Background<Boolean>> all = new ArrayList<>();
      for (int i = 0; i < chains * variants.size(); i++) {
        Variant variant = variants.get(i % variants.size());
        int chain = 1 + i / variants.size();
        all.add(new Background<>("chain", () -> succession.run(variant, chain)));
      }
      var whole = new Background<>("chains", () -> Background.awaitAll(all));
      boolean isWhole = whole.endsBy(deadlineNs);
      System.out.print(succession.table());
      if (isWhole) {
        whole.await();
        succession.endTwin();
      }
      System.out.println(jvms.pages() + (isWhole ? "" : " Not all runs ended within the time."));
      return isWhole ? 0 : 1;
    }
  }

  /** For each of the two builds the seeders' work, and then the timed work. */
  private List<Checked> prepare(Workspace workspace) throws IOException, InterruptedException {
    Oracle oracle = jvms.oracle(workspace);
    List<Background<Checked>> works = new ArrayList<>();
    for (int build = 1; build <= 2; build++) {
      for (int seed = 1; seed <= 2; seed++) {
        var traffic = new Traffic(Mix.RETAIL, seed, false);
        Job job = service.job(workspace, size, traffic, Oddity.NONE, build);
        works.add(new Background<>("oracle", () -> oracle.check(job)));
      }
    }
    return Background.awaitAll(works);
  }
}
