package fleetwarm.hotspot.handover;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AllowanceTest {
  private static final long MS = 1_000_000;

  private final Allowance allowance = new Allowance(0, 0);

  private int movesOf(long estimateNs) {
    int moves = 0;
    for (; allowance.isLeft(); moves++) {
      allowance.pay(0, estimateNs);
    }
    return moves;
  }

  @Test
  void compilers_takeAtMostAQuarter() {
    long compilingNs = 0;
    long cpuNs = 0;
    for (int step = 0; step < 10_000; step++) {
      cpuNs += 50 * MS;
      allowance.advance(cpuNs, compilingNs);
      compilingNs += 20 * MS * movesOf(20 * MS);
    }
    assertThat(compilingNs).isBetween(cpuNs / 8, cpuNs / 4);
  }

  @Test
  void idleProcess_movesNothing() {
    allowance.advance(0, 0);
    assertThat(movesOf(MS)).isZero();
  }

  @Test
  void longQuiet_isFollowedByNoBurst() {
    allowance.advance(3_600_000 * MS, 0);
    assertThat(movesOf(20 * MS)).isBetween(1, 5);
  }

  @Test
  void freezeDuringACompile_isSoonPaidFor() {
    allowance.advance(0, 3_600_000 * MS);
    allowance.advance(10_000 * MS, 3_600_000 * MS);
    assertThat(allowance.isLeft()).isTrue();
  }
}
