package fleetwarm.hotspot.seeder;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.seeder.Traffic.Reading;
import fleetwarm.hotspot.seeder.Traffic.State;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrafficTest {
  private static final long LOOK_NS = 250_000_000;
  private static final long SPELL_NS = Traffic.LOOKS_IN_A_SPELL * LOOK_NS;

  private final Traffic traffic = new Traffic(0);
  private long nowNs;
  private long listenerNs;
  private long workerNs;

  @Test
  void timer_besideHealthChecks_neverCounts() {
    run(100, 0.0005, 0.3);

    assertThat(traffic.servedNs()).isZero();
  }

  @Test
  void scrapes_nowAndThen_neverCount() {
    for (int i = 0; i < 10; i++) {
      run(1, 0.02, 0.02);
      run(6, 0, 0);
    }

    assertThat(traffic.servedNs()).isZero();
  }

  @Test
  void lightTraffic_countsFromItsSecondSpell_andUntilItStops() {
    run(11, 0.002, 0.008);
    run(10, 0, 0);

    assertThat(traffic.servedNs()).isEqualTo(10 * SPELL_NS / 100);
  }

  @Test
  void busyWorkers_withNoListener_count() {
    run(3, 0, 1);

    assertThat(traffic.servedNs()).isEqualTo(2 * SPELL_NS);
  }

  @Test
  void pool_thatTakesTurnsToWaitForInput_counts() {
    for (int look = 1; look <= 3 * Traffic.LOOKS_IN_A_SPELL; look++) {
      long eachNs = look * LOOK_NS / 100;
      traffic.look(
          List.of(worker(1, look % 2 == 0, eachNs), worker(2, look % 2 == 1, eachNs)),
          true,
          look * LOOK_NS,
          2 * eachNs);
    }

    assertThat(traffic.servedNs()).isEqualTo(4 * SPELL_NS / 100);
  }

  @Test
  void carrier_withALookBetweenItsRequests_counts() {
    runCarrier(1);

    assertThat(traffic.servedNs()).isPositive();
  }

  @Test
  void carrier_withRequestsAtFiveLooksOfEight_neverCounts() {
    runCarrier(3);

    assertThat(traffic.servedNs()).isZero();
  }

  @Test
  void eventLoop_withATimerAndTwoHealthChecksASecond_neverCounts() {
    runAlone(State.LISTENING, false, 2);

    assertThat(traffic.servedNs()).isZero();
  }

  @Test
  void eventLoop_thatKeepsReading_counts() {
    runAlone(State.LISTENING, false, 1);

    assertThat(traffic.servedNs()).isPositive();
  }

  @Test
  void timer_thatNeverPausesAndReadsNothing_neverCounts() {
    runAlone(State.RUNNING, true, Integer.MAX_VALUE);

    assertThat(traffic.servedNs()).isZero();
  }

  @Test
  void timer_thatNeverPausesAndReads_counts() {
    runAlone(State.RUNNING, true, 1);

    assertThat(traffic.servedNs()).isPositive();
  }

  @Test
  void computation_withNoInputAndLittleOfACore_counts() {
    runAlone(State.RUNNING, false, Integer.MAX_VALUE);

    assertThat(traffic.servedNs()).isPositive();
  }

  /** One thread with a tenth of a core, which reads once in so many looks. */
  private void runAlone(State state, boolean isTimer, int looksToARead) {
    for (int look = 1; look <= 5 * Traffic.LOOKS_IN_A_SPELL; look++) {
      long cpuNs = look * LOOK_NS / 10;
      Reading thread = new Reading(1, state, isTimer, look % looksToARead == 0, cpuNs);
      traffic.look(List.of(thread), false, look * LOOK_NS, cpuNs);
    }
  }

  /** One thread with a tenth of a core, asleep at so many looks of a spell, which find no input. */
  private void runCarrier(int emptyLooks) {
    for (int look = 1; look <= 5 * Traffic.LOOKS_IN_A_SPELL; look++) {
      long cpuNs = look * LOOK_NS / 10;
      boolean hasRead = look % Traffic.LOOKS_IN_A_SPELL >= emptyLooks;
      State state = hasRead ? State.LISTENING : State.ASLEEP;
      traffic.look(
          List.of(new Reading(1, state, false, hasRead, cpuNs)), hasRead, look * LOOK_NS, cpuNs);
    }
  }

  private static Reading worker(long id, boolean isAwake, long cpuNs) {
    return new Reading(id, isAwake ? State.LISTENING : State.ASLEEP, false, false, cpuNs);
  }

  /** With these shares of a core. The listener is always awake, and the worker at times. */
  private void run(int spells, double listener, double worker) {
    for (int look = 0; look < spells * Traffic.LOOKS_IN_A_SPELL; look++) {
      nowNs += LOOK_NS;
      listenerNs += Math.round(listener * LOOK_NS);
      workerNs += Math.round(worker * LOOK_NS);
      traffic.look(
          List.of(worker(1, true, listenerNs), worker(2, look % 2 == 0, workerNs)),
          true,
          nowNs,
          listenerNs + workerNs);
    }
  }
}
