package fleetwarm.sharing;

import static fleetwarm.sharing.Bench.MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CrowdSimulationTest {
  private static final long SEED = 1;

  @Test
  void herd_of800_dividesTheWorkAndConvergesOnFullProfiles() {
    SimCrowd crowd = new SimCrowd(800, 300, SEED).run(70);

    assertPromises(crowd);
    assertThat(crowd.lostSeconds())
        .isLessThan(new SimCrowd(1, 300, SEED).run(60).lostSeconds() / 10);
    assertThat(crowd.compilesOfAFlow()).isLessThan(10);
    assertThat(crowd.compilesOfAHelper()).isLessThan(20);
    assertThat(crowd.publishesOfARoutine()).isLessThan(5);
    assertThat(crowd.fullShare()).isGreaterThan(0.95);
  }

  @Test
  void herd_of4000OnSlowNodes_waitsBrieflyAndPublishesLittle() {
    SimCrowd crowd = new SimCrowd(4_000, 100, SEED);
    crowd.cache.saveNs = 1_000 * MS;
    crowd.run(10);

    assertPromises(crowd);
    assertThat(crowd.compilesOfAFlow()).as("of 4,000 if nothing were shared").isLessThan(100);
    assertThat(crowd.publishesOfARoutine()).isLessThan(12);
  }

  /** Publishes that delay the feed lead to more publishes, unless the instances hold back. */
  @Test
  void herd_onNodesThatSaveTooFewASecond_doesNotCollapse() {
    SimCrowd crowd = new SimCrowd(100, 3_000, SEED);
    crowd.cache.slowness = 3;
    crowd.run(15);

    assertPromises(crowd);
    assertThat(crowd.publishesOfARoutine()).isLessThan(5);
    assertThat(crowd.compilesOfAFlow()).isLessThan(10);
  }

  @Test
  void herd_whoseCacheIsAwayAtFirst_carriesOnAndDoesNotFloodItAfterwards() {
    SimCrowd crowd = new SimCrowd(800, 100, SEED);
    crowd.cache.away = true;
    crowd.run(10);
    assertThat(crowd.compilesOfAHelper()).isGreaterThan(700);
    assertThat(crowd.instances).allMatch(instance -> instance.longestWaitNs == 0);

    crowd.cache.away = false;
    crowd.run(15);

    assertPromises(crowd);
    assertThat(crowd.publishesOfARoutine()).isBetween(1.0, 10.0);
  }

  @Test
  void run_isRepeatedByItsSeed() {
    assertThat(new SimCrowd(50, 50, SEED).run(5).toString())
        .isEqualTo(new SimCrowd(50, 50, SEED).run(5).toString());
  }

  private static void assertPromises(SimCrowd crowd) {
    long budget = SimCrowd.BUDGET_BYTES_A_ROUTINE * crowd.service.routines();
    for (SimInstance instance : crowd.instances) {
      assertThat(instance.longestWaitNs).isLessThanOrEqualTo(200 * MS);
      assertThat(instance.mostHeldBytes).isLessThanOrEqualTo(budget);
    }
    assertThat(crowd.instances).as("some did wait").anyMatch(one -> one.longestWaitNs > 0);
    assertThat(crowd.cache.bestGrades).hasSize(crowd.service.routines());
  }
}
