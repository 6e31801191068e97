package fleetwarm.lab.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CurveTest {
  private static final double FULL_SPEED = 10_000;

  /** A curve with one figure for each second, in percent of full speed. */
  private static Curve curve(int... percents) {
    return new Curve(
        0,
        Arrays.stream(percents)
            .flatMap(percent -> IntStream.generate(() -> percent).limit(Curve.TICKS_A_SECOND))
            .toArray(),
        1);
  }

  @Test
  void start_afterARamp_losesWhatTheRampDidNotServe() {
    Curve.Start start = curve(0, 50, 50, 100, 100, 100).start(FULL_SPEED);

    assertThat(start.secondsToFullSpeed()).isCloseTo(2.8, within(1e-9));
    assertThat(start.lostSeconds()).isCloseTo(1.9, within(1e-9));
  }

  @Test
  void start_withOneSlowSecondLater_isUnmovedWhileTheMeanHolds() {
    Curve.Start start = curve(0, 100, 100, 100, 60, 100, 100, 100, 100).start(FULL_SPEED);

    assertThat(start.secondsToFullSpeed()).isCloseTo(0.9, within(1e-9));
  }

  @Test
  void start_fastThenSlowThenFast_countsFromTheRecovery() {
    Curve.Start start = curve(100, 0, 0, 0, 100, 100).start(FULL_SPEED);

    assertThat(start.secondsToFullSpeed()).isCloseTo(3.9, within(1e-9));
    assertThat(start.lostSeconds()).isCloseTo(2.9, within(1e-9));
  }

  @Test
  void start_neverFastEnough_isInfinite() {
    assertThat(curve(0, 89, 89, 89).start(FULL_SPEED).lostSeconds()).isInfinite();
    assertThat(curve(0, 0, 0, 0).start(0).lostSeconds()).isInfinite();
  }

  @Test
  void steadySpeed_ofAShortRun_isThatOfItsSecondHalf() {
    assertThat(curve(0, 50, 101, 99).steadySpeed()).isEqualTo(FULL_SPEED);
  }

  @Test
  void steadySpeed_withACheapAndADearHalfInEachCycle_countsWholeCycles() {
    int[] served = IntStream.range(0, 1_000).map(tick -> tick / 100 % 2 == 0 ? 10 : 30).toArray();

    assertThat(new Curve(0, served, 4_000).steadySpeed()).isEqualTo(2_000);
  }

  @Test
  void retimed_whenTheCoreHalvesItsSpeed_showsAnEvenRun() {
    int[] served = new int[400];
    Arrays.fill(served, 0, 200, 10);
    Arrays.fill(served, 200, 400, 5);

    Curve even = new Curve(0, served, 1).retimed(ns -> ns < 2e9 ? 1 : 0.5);

    assertThat(even.lengthSeconds()).isEqualTo(3);
    assertThat(even.speedBetween(0, 2)).isEqualTo(1_000);
    assertThat(even.speedBetween(2, 3)).isEqualTo(1_000);
    assertThat(even.servedIn(10)).isEqualTo(3_000);
  }
}
