package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The first instances of a rollout onto an empty cache, among which the nodes choose seeders. */
final class FirstInstances {
  static final int COUNT = 3;

  private static final int GAP_S = 5;
  private static final int PROGRESS_EVERY_S = 15;

  /** A chosen seeder says so when it tells the nodes that it has finished. */
  private static final String FINISHED = "has saved the code for its traffic";

  private FirstInstances() {}

  /** Keeps them busy with the subject's training traffic until a seeder has finished. */
  static List<Outcome> run(StockSubject subject, Cores cores, Cache cache, int limitSeconds)
      throws IOException, InterruptedException {
    List<Instance> instances = new ArrayList<>();
    for (int s = 0; instances.size() < COUNT || !isOver(instances); s++) {
      if (s >= limitSeconds) {
        throw new LabException("no seeder had finished after " + limitSeconds + " s");
      } else if (s % GAP_S == 0 && instances.size() < COUNT) {
        instances.add(
            subject
                .jvm()
                .on(cores.pinToAll())
                .cached(subject.training(), cache, subject.fleetwarmOptions()));
      } else if (s % PROGRESS_EVERY_S == 0) {
        System.out.printf("  at %d s: %,d entries saved%n", s, cache.entries());
      }
      TimeUnit.SECONDS.sleep(1);
    }
    List<Outcome> outcomes = new ArrayList<>();
    for (Instance instance : instances) {
      outcomes.add(instance.terminate().orThrow());
    }
    return outcomes;
  }

  private static boolean isOver(List<Instance> instances) throws IOException {
    for (Instance instance : instances) {
      if (instance.hasFailed() || instance.messages().contains(FINISHED)) {
        return true;
      }
    }
    return false;
  }
}
