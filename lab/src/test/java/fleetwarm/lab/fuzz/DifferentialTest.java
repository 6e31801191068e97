package fleetwarm.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.fuzz.generator.Generator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DifferentialTest {
  private static final int PROGRAMS = 200;
  private static final int AUDITED_PROGRAMS = 40;

  @Test
  void check_generatedPrograms_agreeInEveryTier() {
    assertThat(check(0, PROGRAMS))
        .as("what the programs exercised")
        .containsKeys(
            "installed_from_cache",
            "invalidated",
            "discarded_for_exits",
            "frames_deoptimized",
            "waiting",
            "rejected_initialized",
            "rejected_sole_target",
            "rejected_constant_value",
            "rejected_unwritten",
            "rejected_exact_class",
            "rejected_same_object",
            "rejected_plugin_digest");
  }

  @Test
  void scenario_sameSeed_isTheSame() {
    assertThat(Generator.scenario(7))
        .isEqualTo(Generator.scenario(7))
        .isNotEqualTo(Generator.scenario(8));
  }

  /** {@link PlantedFaultTest} runs this on a copy of the product that has the audit patched in. */
  void check_moreProgramsUnderAFullAudit() {
    assertThat(check(PROGRAMS, AUDITED_PROGRAMS)).containsKeys("claims_audited", "invalidated");
  }

  /** Returns the counts that are not zero. */
  private static Map<String, Long> check(int first, int count) {
    Map<String, Long> totals = new ConcurrentHashMap<>();
    LongStream.range(first, first + count)
        .parallel()
        .forEach(
            seed -> check(seed).forEach((name, value) -> totals.merge(name, value, Long::sum)));
    totals.values().removeIf(total -> total == 0);
    return totals;
  }

  private static Map<String, Long> check(long seed) {
    try {
      return Differential.check(seed);
    } catch (Error | RuntimeException e) {
      throw new AssertionError("replay with: fleetwarm lab fuzz --programs 1 --first " + seed, e);
    }
  }
}
