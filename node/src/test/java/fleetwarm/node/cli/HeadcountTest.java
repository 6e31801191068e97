package fleetwarm.node.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class HeadcountTest {
  private final Headcount headcount = new Headcount();

  @Test
  void atOnce_instancesConfirmAgain_countsEachOnceWhicheverNodeTells() {
    headcount.take(Map.of(1L, 300L, 2L, 900L), 1_000, 1_010);
    assertThat(headcount.atOnce()).isZero();
    headcount.take(Map.of(1L, 300L, 2L, 1_900L), 2_000, 2_010);
    assertThat(headcount.atOnce()).isEqualTo(1);
    headcount.take(Map.of(1L, 2_000L, 2L, 100L), 2_000, 2_010);
    assertThat(headcount.atOnce()).isEqualTo(2);
  }

  @Test
  void atOnce_anInstanceIsReplaced_doesNotCountBoth() {
    headcount.take(Map.of(1L, 0L), 1_000, 1_010);
    headcount.take(Map.of(1L, 0L), 2_000, 2_010);
    headcount.take(Map.of(1L, 1_000L, 2L, 0L), 3_000, 3_010);
    headcount.take(Map.of(1L, 2_000L, 2L, 0L), 4_000, 4_010);
    assertThat(headcount.all()).isEqualTo(2);
    assertThat(headcount.atOnce()).isEqualTo(1);
  }
}
