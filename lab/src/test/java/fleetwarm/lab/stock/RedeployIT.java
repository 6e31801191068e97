package fleetwarm.lab.stock;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.Scratch;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A warm Tomcat, whose WAR is replaced by one that differs in a literal of a hot method. */
@Timeout(900)
final class RedeployIT {
  private static final int SEEDED_ENTRIES = 500;
  private static final int SEEDER_CYCLES = 10;

  @Test
  void parcels_redeployedUnderLoad_answersAsPlainJava() throws Exception {
    assumeTrue(Jdk.find().isPresent(), "needs a JDK 25");
    try (Scratch scratch = new Scratch()) {
      var workspace = new Workspace(scratch.folder(), scratch);
      Jvm jvm = new JvmOptions().jvm(workspace);
      Oracle oracle = new Oracle(jvm, new Notebook(workspace));
      Checked steady =
          oracle.check(
              StockSample.PARCELS.job(
                  workspace, Size.MEDIUM, new Traffic(Mix.RETAIL, 1, false), false));
      Checked redeployed =
          oracle.check(
              StockSample.PARCELS.job(
                  workspace, Size.MEDIUM, new Traffic(Mix.RETAIL, 1, true), false));
      assertThat(new String(redeployed.responses().get(0).opening(), UTF_8))
          .contains("OK - Deployed", "OK - Undeployed");
      assertThat(redeployed.responses().get(0).cycle())
          .isNotEqualTo(steady.responses().get(0).cycle());

      Cache cache = Nodes.start(scratch, 1).cache();
      Instance seeder = jvm.cached(steady, cache, List.of("--seed"));
      // Tomcat's boot alone saves that many, and none of the WAR's.
      while (!seeder.hasFailed()
          && (seeder.answers() < SEEDER_CYCLES * seeder.cycleLength()
              || cache.entries() < SEEDED_ENTRIES)) {
        Thread.sleep(100);
      }
      seeder.terminate().orThrow();

      Instance warm = jvm.cached(redeployed, cache, List.of());
      long pastTheRedeploy =
          2L
              * redeployed.job().requests().size()
              * redeployed.job().requests().get(0).linesToRecord();
      while (!warm.hasFailed() && warm.answers() < pastTheRedeploy) {
        Thread.sleep(100);
      }
      warm.rest();
      Outcome outcome = warm.finish().orThrow();

      assertThat(outcome.statistic("installed_from_cache")).isPositive();
    }
  }
}
