package fleetwarm.sharing;

import static fleetwarm.sharing.Grade.FULL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private static final int BUDGET = 100_000;

  private final Bench bench = new Bench(0.5, BUDGET).boot(1);

  @Test
  void entries_pastTheBudget_areLeftAndFetchedWhenWanted() {
    for (int i = 0; i < 100; i++) {
      bench.deliver(large(i));
      assertThat(bench.count("entries_held_bytes")).isLessThanOrEqualTo(BUDGET);
    }
    assertThat(bench.sharing.unwanted()).hasSizeLessThan(10);
    assertThat(bench.want("r0").runs).as("the hottest, which came first").isEqualTo("0");
    assertThat(bench.asked).isEmpty();

    Bench.Routine late = bench.want("r50");
    assertThat(bench.asked).containsExactly("r50");
    assertThat(bench.forgotten).contains(50L);
    bench.deliver(large(50));
    assertThat(late.runs).isEqualTo("50");
  }

  @Test
  void entries_whileTheMachineIsNotRun_stayWithinTheBudget() {
    for (int i = 0; i < 100; i++) {
      bench.post(large(i));
    }

    assertThat(bench.count("entries_held_bytes")).isBetween(BUDGET / 2L, (long) BUDGET);
    assertThat(bench.forgotten).hasSizeGreaterThan(90);
  }

  @Test
  void entries_onceInstalled_holdNoBytes() {
    for (int i = 0; i < 100; i++) {
      Bench.Routine routine = bench.want("r" + i);
      bench.deliver(large(i));
      assertThat(routine.runs).isEqualTo(String.valueOf(i));
    }

    assertThat(bench.count("entries_held_bytes")).isZero();
    assertThat(bench.count("entries_left")).isZero();
  }

  @Test
  void variants_ofOneRoutine_areCappedButKeepTheBestAndTheLatest() {
    for (int variant = 0; variant < 100; variant++) {
      bench.deliver(Bench.entry("a", variant, FULL));
    }

    assertThat(bench.forgotten).hasSize(92).doesNotContain(0L, 99L);
  }

  @Test
  void names_withoutEnd_areBoundedAndTheirRoutinesCanStillBeFetched() {
    for (int i = 0; i < 5_000; i++) {
      bench.deliver(Bench.entry("r" + i, i, FULL));
    }
    assertThat(bench.sharing.routineCount()).isLessThan(1_000);

    Bench.Routine late = bench.want("r4999");
    assertThat(bench.asked).containsExactly("r4999");
    bench.deliver(Bench.entry("r4999", 7, FULL));
    assertThat(late.runs).isEqualTo("7");
  }

  private static Offer large(int number) {
    byte[] payload = Arrays.copyOf(new byte[] {FULL, (byte) number}, 10_000);
    return new Flags.Entry("r" + number, number, payload, new int[0]);
  }
}
