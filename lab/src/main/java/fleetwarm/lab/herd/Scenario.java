package fleetwarm.lab.herd;

import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.support.Scratch;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options and the setting that all scenarios have. */
abstract class Scenario implements Callable<Integer> {
  @Option(names = "--nodes", description = "Cache nodes, and as many etcd members.")
  int nodeCount = 5;

  @Option(
      names = "--server-cores",
      description = "The cores that the servers share (default: half). The load gets the rest.")
  @Nullable String serverCores;

  abstract void run(Stage stage) throws Exception;

  SyntheticBuild.Shape shape() {
    return SyntheticBuild.Shape.SMALL;
  }

  /** Whether the servers' cores are divided among the nodes, if they can be. */
  boolean hasCoresForEachNode() {
    return false;
  }

  @Override
  public Integer call() throws Exception {
    Cores cores =
        Cores.divide(serverCores, Math.max(1, Runtime.getRuntime().availableProcessors() / 2));
    cores.stepAside();
    try (Scratch scratch = new Scratch()) {
      Stage stage = new Stage(scratch, cores, nodeCount, hasCoresForEachNode(), shape());
      System.out.printf("%d nodes on %d cores%n", nodeCount, cores.count());
      run(stage);
    }
    return 0;
  }
}
