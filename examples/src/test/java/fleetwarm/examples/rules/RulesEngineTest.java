package fleetwarm.examples.rules;

import static fleetwarm.examples.Cluster.await;
import static fleetwarm.examples.rules.RulesEngine.Origin.CACHE;
import static fleetwarm.examples.rules.RulesEngine.Origin.GENERAL;
import static fleetwarm.examples.rules.RulesEngine.Origin.LOCAL;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.examples.Cluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RulesEngineTest {
  private static final List<Rule> RULES =
      List.of(
          new Rule("lockdown", "amount", "floor", "hold"),
          new Rule("screening", "amount", "ceiling", "deny"),
          new Rule("screening", "attempts", "retries", "review"));

  private final List<RulesEngine> engines = new ArrayList<>();
  private Cluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path folder) throws Exception {
    cluster = new Cluster(folder);
    cluster.awaitReady();
  }

  @AfterEach
  void stopAll() {
    engines.forEach(RulesEngine::close);
    cluster.close();
  }

  @Test
  void decide_twinSavedAPlanAndANodeDied_waitsInstallsAndDiscards() throws Exception {
    specializeAndSave(configured(RULES, 500));
    cluster.kill(0);

    RulesEngine young = engine(RULES);
    awaitEntries(young, 1);
    assertThat(young.origin("checkout")).isEqualTo(GENERAL);
    assertThat(decide(young, 501)).isEqualTo("allow");

    configure(young, 500);
    assertThat(young.origin("checkout")).isEqualTo(CACHE);
    assertDecides(young, 500);

    young.settings().feature("lockdown").set(true);
    assertThat(young.origin("checkout")).isEqualTo(GENERAL);
    assertThat(decide(young, 1)).isEqualTo("hold");

    young.settings().feature("lockdown").set(false);
    specializeAndSave(young);
    assertDecides(young, 500);
  }

  @Test
  void decide_everyEngineHasItsOwnLimit_convergesOnAPlanForAll() throws Exception {
    specializeAndSave(configured(RULES, 500));

    RulesEngine second = configured(RULES, 700);
    awaitEntries(second, 1);
    assertThat(second.origin("checkout")).isEqualTo(GENERAL);
    specializeAndSave(second);
    assertDecides(second, 700);

    RulesEngine third = configured(RULES, 900);
    await("a plan from the cache is in", () -> third.origin("checkout") == CACHE);
    assertDecides(third, 900);
  }

  @Test
  void decide_otherRulesOrNoCache_specializesLocally() throws Exception {
    specializeAndSave(configured(RULES, 500));
    RulesEngine other = configured(RULES.subList(1, 3), 500);
    specializeAndSave(other);
    await("its boot pack is complete", () -> count(other, "crowd") > 0);
    assertThat(count(other, "entries_received")).isZero();

    cluster.close();
    RulesEngine alone = configured(RULES, 500);
    heat(alone);
    assertDecides(alone, 500);
  }

  private RulesEngine engine(List<Rule> rules) {
    RulesEngine engine = new RulesEngine(Map.of("checkout", rules), cluster.addresses, cluster.key);
    engines.add(engine);
    return engine;
  }

  private RulesEngine configured(List<Rule> rules, long ceiling) {
    RulesEngine engine = engine(rules);
    configure(engine, ceiling);
    return engine;
  }

  private static void configure(RulesEngine engine, long ceiling) {
    engine.settings().feature("lockdown").set(false);
    engine.settings().feature("screening").set(true);
    engine.settings().limit("floor").set(0L);
    engine.settings().limit("retries").set(3L);
    engine.settings().limit("ceiling").set(ceiling);
  }

  private static void heat(RulesEngine engine) {
    for (int i = 0; i < 200; i++) {
      decide(engine, i);
    }
    assertThat(engine.origin("checkout")).isEqualTo(LOCAL);
  }

  private static void specializeAndSave(RulesEngine engine) throws InterruptedException {
    heat(engine);
    await("the plan is saved", () -> count(engine, "published_saved") == 1);
  }

  private static void awaitEntries(RulesEngine engine, int count) throws InterruptedException {
    await(
        "the entries have arrived",
        () -> count(engine, "crowd") > 0 && count(engine, "entries_received") >= count);
  }

  private static long count(RulesEngine engine, String name) {
    return engine.statistics().get(name).longValue();
  }

  private static void assertDecides(RulesEngine engine, long ceiling) {
    assertThat(decide(engine, ceiling)).isEqualTo("allow");
    assertThat(decide(engine, ceiling + 1)).isEqualTo("deny");
    assertThat(engine.decide("checkout", Map.of("attempts", 4L))).isEqualTo("review");
  }

  private static String decide(RulesEngine engine, long amount) {
    return engine.decide("checkout", Map.of("amount", amount));
  }
}
