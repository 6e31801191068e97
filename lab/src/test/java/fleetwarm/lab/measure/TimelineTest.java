package fleetwarm.lab.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Made-up runs of four seconds on one core, whose service answers 1,000 requests a CPU-second. */
final class TimelineTest {
  private static final double CLOSE = 0.02;

  /** What happens in one second, in shares of it. The rest goes to other processes. */
  private record Second(double service, double c2, double idle, double waited, double speed) {}

  private static final Second STEADY = new Second(1, 0, 0, 0, 1);

  private static Timeline run(Second... seconds) {
    int[] served = new int[seconds.length * Curve.TICKS_A_SECOND];
    List<Trace.Sample> samples = new ArrayList<>();
    samples.add(new Trace.Sample(0, new double[Threads.values().length], 0, idle(0)));
    for (int i = 0; i < seconds.length; i++) {
      Second second = seconds[i];
      int inATick = (int) Math.round(10 * second.service * second.speed);
      Arrays.fill(served, i * Curve.TICKS_A_SECOND, (i + 1) * Curve.TICKS_A_SECOND, inATick);
      Trace.Sample last = samples.get(i);
      double[] cpu = last.cpuSeconds().clone();
      cpu[Threads.SERVICE.ordinal()] += second.service;
      cpu[Threads.C2.ordinal()] += second.c2;
      var idle = idle(last.cores().idle()[0] + second.idle);
      samples.add(
          new Trace.Sample(
              last.ns() + 1_000_000_000, cpu, last.waitedSeconds() + second.waited, idle));
    }
    return new Timeline(
        new Curve(0, served, 1), samples, (ns, weights) -> seconds[(int) (ns / 1e9)].speed);
  }

  /** A quarter of all idle time is for the disk. */
  private static Usage.CoreTimes idle(double seconds) {
    return new Usage.CoreTimes(new double[] {seconds}, seconds / 4, 0);
  }

  private static double unserved(Timeline run) {
    return run.curve().lengthSeconds() - run.curve().servedIn(60) / 1_000;
  }

  @Test
  void curve_whileItsOwnCompilerHasHalfOfTheCore_losesThatHalf() {
    Timeline run = run(new Second(0.5, 0.5, 0, 1, 1), STEADY, STEADY, STEADY);

    assertThat(unserved(run)).isCloseTo(0.5, within(CLOSE));
    assertThat(run.cpuSeconds(Threads.C2, 0.5, 4)).isCloseTo(0.25, within(CLOSE));
  }

  @Test
  void curve_whileAnotherProcessHasHalfOfTheCore_losesNothing() {
    Timeline run = run(new Second(0.5, 0, 0, 0.5, 1), STEADY, STEADY, STEADY);

    assertThat(unserved(run)).isCloseTo(0, within(CLOSE));
    assertThat(run.takenShare()).isCloseTo(0.125, within(CLOSE));
  }

  @Test
  void spentUntil_onASlowCore_dividesTheUncorrectedTimeAmongItsUses() {
    Timeline run =
        run(new Second(0, 0, 1, 0, 0.5), new Second(0.25, 0.5, 0, 0, 0.5), STEADY, STEADY);

    Spent spent = run.spentUntil(1);

    assertThat(spent.seconds()).isEqualTo(2);
    assertThat(spent.coreSeconds())
        .containsEntry("computing: service", 0.25)
        .containsEntry("computing: C2", 0.5)
        .containsEntry("waiting for the disk", 0.25)
        .containsEntry("waiting for requests, timers or the cache", 0.75)
        .containsEntry("waiting while others have the core", 0.25);
    assertThat(run.secondsUntilFirstRun(Threads.C2)).isEqualTo(2);
    assertThat(run.secondsUntilFirstRun(Threads.OURS)).isInfinite();
  }

  @Test
  void curve_whileItSleeps_losesThatTimeWhoeverHasTheCore() {
    Timeline run = run(new Second(0, 0, 1, 0, 1), new Second(0, 0, 0, 0, 1), STEADY, STEADY);

    assertThat(unserved(run)).isCloseTo(2, within(CLOSE));
  }

  @Test
  void curve_whileTheCoreIsSlow_losesWhatItWouldAtTheUsualSpeed() {
    Timeline run = run(new Second(0, 1, 0, 0, 0.5), new Second(1, 0, 0, 0, 0.5), STEADY, STEADY);

    assertThat(unserved(run)).isCloseTo(0.5, within(CLOSE));
    assertThat(run.cpuSeconds(Threads.C2, 0, 3)).isCloseTo(0.5, within(CLOSE));
  }
}
