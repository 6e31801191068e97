package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox;
import fleetwarm.lab.instance.Sandbox.Result;
import fleetwarm.lab.instance.Sandbox.Running;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A short batch of generated programs. Most of each kind must be seen running cached code. */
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
          .containsPattern(" [5-8]  twin_services_met_in_cached_code")
          .containsPattern(" [5-8]  twin_upgrades_met_in_cached_code")
          .containsPattern(" [5-8]  twin_crowds_met_in_cached_code")
          .containsPattern(" [5-8]  twin_latecomers_met_in_cached_code")
          .containsPattern(" [5-8]  twin_helpers_met_in_cached_code")
          .containsPattern(" [5-8]  twin_plugins_met_in_cached_code")
          .containsPattern(" [5-8]  twin_callers_met_in_cached_code")
          .containsPattern(" [1-9]\\d*  strays_invalidated")
          .containsPattern(" [1-9]\\d*  calls_guessed")
          .contains("consumer_methods_met_in_cached_code", "cached_only_collections")
          .contains("cached_only_frames_met_compiled_in_virtual_threads")
          .doesNotContain("not_shared_address")
          .containsPattern("8 programs in \\d+ s, 0 faults");
    }
  }
}
