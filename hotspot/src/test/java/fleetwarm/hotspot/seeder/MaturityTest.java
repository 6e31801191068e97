package fleetwarm.hotspot.seeder;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MaturityTest {
  private static final long SECOND = 1_000_000_000;

  /** What {@code await} waits for. */
  private static final double SEEDED = 0.95;

  private final Maturity maturity = new Maturity();
  private long inAll;

  @Test
  void noCompiles_neverMature() {
    assertThat(maturity.share(false, 1000 * SECOND)).isZero();
  }

  @Test
  void burstOfCompiles_maturesOnlyAfterMoreWork_andNotWhileOthersWait() {
    compile(5000, SECOND);

    assertThat(maturity.share(false, 2 * SECOND)).isZero();
    assertThat(maturity.share(true, 60 * SECOND)).isLessThan(SEEDED);
    assertThat(maturity.share(false, 60 * SECOND)).isOne();
  }

  @Test
  void steadyCompiles_neverMature() {
    for (int second = 1; second <= 600; second++) {
      compile(10, second * SECOND);

      assertThat(maturity.share(false, second * SECOND)).isLessThan(SEEDED);
    }
  }

  @Test
  void fewLateCompiles_doNotHoldItBack_butManyDo() {
    compile(1000, SECOND);

    compile(10, 59 * SECOND);
    assertThat(maturity.share(false, 60 * SECOND)).isGreaterThan(SEEDED);
    compile(100, 60 * SECOND);
    assertThat(maturity.share(false, 60 * SECOND)).isLessThan(SEEDED);
  }

  @Test
  void clock_runsWithTheProcess() {
    long beforeNs = maturity.cpuNs();

    assertThat(beforeNs).isPositive().isLessThanOrEqualTo(maturity.cpuNs());
  }

  private void compile(int length, long cpuNs) {
    inAll += length;
    maturity.compiled(inAll, cpuNs);
  }
}
