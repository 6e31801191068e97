package fleetwarm.lab.compare;

import static fleetwarm.lab.measure.Figures.format;

import fleetwarm.lab.measure.CorePool;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.services.WorkspaceOption;
import fleetwarm.lab.stock.Jvm;
import fleetwarm.lab.stock.JvmOptions;
import fleetwarm.lab.stock.SampleJars;
import fleetwarm.lab.support.Background;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Finds code that is far slower when it is shared. */
@Command(
    name = "java",
    description =
        "Times small loops in shared code, in percent of plain java, for each of several seeders."
            + " Those named Other... get other calls than their seeder did. Every answer is checked.",
    footer = {
      "%nExamples:",
      "  fleetwarm lab kernels java --kernels Plus,Buf --variant 'old ../old' --variant new",
      "  fleetwarm lab kernels java --kernels OtherType,OtherBranch --warm-up-seconds 60"
    })
public final class JavaKernelsCommand implements Callable<Integer> {
  @Option(names = "--kernels", split = ",", description = "Which to time (default: all).")
  List<String> kernels = List.of();

  @Option(names = "--variant", description = Variant.HELP)
  List<String> variantTexts = new ArrayList<>();

  @Option(names = "--seeders", description = "For each variant.")
  int seeders = 3;

  @Option(
      names = "--warm-up-seconds",
      description = "A warm instance works so long before it is timed.")
  double warmUpSeconds = 12;

  @Option(names = "--most-seconds", description = "A seeder that needs longer fails.")
  int mostSeconds = 600;

  @Option(
      names = "--cores",
      description = "One for each seeder at a time (default: all but an eighth).")
  @Nullable String coreList;

  @Mixin JvmOptions jvms = new JvmOptions();
  @Mixin WorkspaceOption workspaceOption = new WorkspaceOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Variant> variants = Variant.parseAll(variantTexts, jvms.fleetwarmOptions());
    if (seeders < 1 || variants.stream().anyMatch(Variant::hasAot)) {
      throw new LabException("kernels need --seeders of 1 or more, and take no aot");
    }
    Cores cores = Cores.divide(coreList, Integer.MAX_VALUE);
    var pool = new CorePool(cores);
    try (Scratch scratch = new Scratch()) {
      Workspace workspace = workspaceOption.open(scratch);
      Jvm jvm = jvms.jvm(workspace);
      Path jar = SampleJars.KERNELS.get(1, workspace);
      List<String> chosen = choose(KernelTrial.names(jvm, jar));
      cores.stepAside();
      List<Background<Map<String, Double>>> trials = new ArrayList<>();
      for (int i = 0; i < variants.size() * seeders; i++) {
        Variant variant = variants.get(i / seeders);
        CorePool.Task<Map<String, Double>> trial =
            core ->
                new KernelTrial(jvm.on(core.pinToAll()), jar, chosen)
                    .run(variant, warmUpSeconds, Duration.ofSeconds(mostSeconds));
        trials.add(new Background<>("trial", () -> pool.run(0, 1, trial)));
      }
      print(variants, chosen, Background.awaitAll(trials));
    }
    return 0;
  }

  private List<String> choose(List<String> all) {
    if (!all.containsAll(kernels)) {
      throw new LabException("--kernels takes " + String.join(",", all));
    }
    return kernels.isEmpty() ? all : kernels.stream().distinct().toList();
  }

  private void print(
      List<Variant> variants, List<String> chosen, List<Map<String, Double>> trials) {
    var grid = new Grid();
    grid.row("% of plain");
    variants.forEach(variant -> grid.cells(variant.name(), "(each)"));
    for (String kernel : chosen) {
      grid.row(kernel);
      for (int from = 0; from < trials.size(); from += seeders) {
        List<Double> percents =
            trials.subList(from, from + seeders).stream()
                .map(shares -> 100 * Objects.requireNonNull(shares.get(kernel)))
                .toList();
        grid.cells(
            format(percents.stream().mapToDouble(each -> each).average().orElseThrow(), 0),
            percents.stream()
                .map(each -> format(each, 0))
                .collect(Collectors.joining(" ", "(", ")")));
      }
    }
    System.out.print(grid);
    System.out.println(jvms.pages());
  }
}
