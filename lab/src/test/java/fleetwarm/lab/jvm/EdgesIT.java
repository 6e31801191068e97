package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

/** Cached code meets values that its seeder never saw, and a collection while it loops. */
class EdgesIT {
  private static final List<String> METHODS =
      List.of("Edges.down", "Edges.up", "Edges.step", "Edges.reserve");

  private static Stage stage;
  private static Guest guest;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    guest = stage.compile("edges", Stage.source("Edges.java")).withFlags("-XX:+UseG1GC");
    guest.seed("Edges.down", "Edges.up", "Edges.step", "Edges.reserve", "Edges.spin");
  }

  @AfterAll
  static void close() {
    stage.close();
  }

  @Test
  @Execution(CONCURRENT)
  void endsOfARange_andAnOversizedArray_areAsUnderPlainJava() throws Exception {
    Jvm instance = guest.instance();
    for (String method : METHODS) {
      instance.awaitCachedCode(method);
    }

    instance.call("Edges.goToExtremes", 1);

    assertThat(instance.call("Edges.reserve", 2)).contains("exceeds VM limit");
    for (String method : METHODS) {
      instance.call(method, 84);
    }
    guest.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void longLoop_holdsUpNoCollection() throws Exception {
    Jvm instance = guest.instance();
    // More calls would take so many laps that the local C2 races with the cache.
    instance.call("Edges.spin", Jvm.IN_USE);
    instance.awaitInstall("Edges.spin");

    assertThat(instance.call("Edges.collectBesideASpin", 1)).startsWith("true ");

    assertThat(instance.runsCachedCode("Edges.spin")).isTrue();
    assertThat(instance.end().status()).isZero();
  }
}
