package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox;
import fleetwarm.lab.instance.Sandbox.Result;
import fleetwarm.lab.instance.Sandbox.Running;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A short batch of generated programs. It is a fault too if none of them ran cached code. */
class FuzzIT {
  @Test
  void fuzz_onTheStockJvm_findsNoFault() throws Exception {
    try (Stage stage = new Stage()) {
      Running fuzz =
          stage.box.start(
              Map.of(),
              List.of(
                  Sandbox.LAUNCHER,
                  "lab",
                  "fuzz",
                  "--java",
                  "--programs=8",
                  "--jdk25=" + stage.jdk));
      fuzz.process().waitFor(20, TimeUnit.MINUTES);
      Result result = fuzz.endInput();

      assertThat(result.status()).as(result.out() + result.err()).isZero();
      assertThat(result.out())
          .contains("consumer_methods_met_in_cached_code", "cached_only_collections")
          .containsPattern("8 programs in \\d+ s, 0 faults");
    }
  }
}
