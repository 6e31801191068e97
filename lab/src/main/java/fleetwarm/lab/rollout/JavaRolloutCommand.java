package fleetwarm.lab.rollout;

import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.services.WorkspaceOption;
import fleetwarm.lab.stock.JvmOptions;
import fleetwarm.lab.stock.StockSample;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A {@link Rollout} on the stock JVM. */
@Command(
    name = "java",
    description =
        "The same with stock JVMs. At the end it also fetches each saved publish by its name.",
    footer =
        "%nExample: fleetwarm lab rollout java --instances 6 --seeders 1 --over 120 --seconds 100")
final class JavaRolloutCommand implements Callable<Integer> {
  @Option(names = "--service", description = "One of ${COMPLETION-CANDIDATES}.")
  StockSample sample = StockSample.PAYMENTS;

  @Option(
      names = "--size",
      description = "Of Lanternpay, and of the cycles of requests: ${COMPLETION-CANDIDATES}.")
  Size size = Size.FULL;

  @Mixin JvmOptions jvms = new JvmOptions();
  @Mixin Rollout rollout = new Rollout();
  @Mixin WorkspaceOption workspaceOption = new WorkspaceOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    rollout.check();
    if (rollout.plan.ownShards) {
      throw new LabException("--own-shards is for the small runtime");
    }
    if (!rollout.plan.seeded && rollout.plan.seeders == 0 && !rollout.plan.autoSeed) {
      System.out.println("Without --seeded, --seeders or --auto-seed, nothing is published.");
    }
    try (Scratch scratch = new Scratch()) {
      Workspace workspace = workspaceOption.open(scratch);
      String service = sample.name().toLowerCase(Locale.ROOT) + " on the stock JVM";
      return rollout.run(
          service, workspace, members -> new StockFleet(sample, size, jvms, workspace, members));
    }
  }
}
