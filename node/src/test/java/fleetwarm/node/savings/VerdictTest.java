package fleetwarm.node.savings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import fleetwarm.protocol.Measurement;
import fleetwarm.protocol.Measurement.Group;
import fleetwarm.protocol.Measurement.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VerdictTest {
  private static final int FLEETS = 1_000;

  private static Optional<Verdict> ofOnePeriod(List<Measurement> all) {
    return Verdict.of(all.stream().map(each -> new Report(each, 0)).toList());
  }

  private static int count(int controls, double speed, boolean busy, Predicate<Verdict> test) {
    SimFleet fleet = new SimFleet(controls);
    fleet.isSaturated = busy;
    long count =
        IntStream.range(0, FLEETS)
            .mapToObj(each -> ofOnePeriod(fleet.reports(100, controls, speed)))
            .filter(verdict -> verdict.filter(test).isPresent())
            .count();
    return (int) count;
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 8, 16})
  void soundFleets_withUnevenLoad_hardlyEverRaiseAnAlarm(int controls) {
    assertThat(count(controls, 1, false, Verdict::isSlow)).isLessThanOrEqualTo(FLEETS / 500);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 8, 16})
  void soundFleets_thatAreSaturated_hardlyEverRaiseAnAlarm(int controls) {
    assertThat(count(controls, 1, true, Verdict::isSlow)).isLessThanOrEqualTo(FLEETS / 500);
  }

  @ParameterizedTest
  @CsvSource({
    "8, 0.8, false, 900",
    "16, 0.8, false, 990",
    "16, 0.9, false, 900",
    "16, 0.8, true, 990",
    "8, 0.6, true, 990",
    "8, 0.25, true, 990"
  })
  void slowFleets_areFound(int controls, double speed, boolean busy, int least) {
    assertThat(count(controls, speed, busy, Verdict::isSlow)).isGreaterThanOrEqualTo(least);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void intervals_holdTheTruth(boolean busy) {
    assertThat(count(16, 0.9, busy, each -> each.speed().low() < 0.9 && each.speed().high() > 0.9))
        .isGreaterThan(FLEETS * 97 / 100);
  }

  @ParameterizedTest
  @CsvSource({"WARM, 1e-4", "WARM, 1e4", "CONTROL, 1e-4", "CONTROL, 1e4"})
  void liar_swaysNoVerdict(Group group, double factor) {
    for (double speed : List.of(0.8, 1.0)) {
      SimFleet fleet = new SimFleet(7);
      for (int i = 0; i < 50; i++) {
        List<Measurement> all = fleet.reports(100, 16, speed);
        Window lie = new Window(SimFleet.WINDOW_MS, (long) (150_000 * factor), 150_000, true);
        all.add(new Measurement(0, group, 0, Long.MAX_VALUE, Long.MAX_VALUE, lie));
        Verdict verdict = ofOnePeriod(all).orElseThrow();
        assertThat(verdict.isSlow()).isEqualTo(speed < 1);
        assertThat(verdict.speed().value()).isCloseTo(speed, within(0.05));
        assertThat(verdict.startSeconds().value()).isCloseTo(40, within(3.0));
      }
    }
  }

  @Test
  void absurdReports_giveFiniteFigures() {
    List<Measurement> all = new ArrayList<>();
    Window dear = new Window(1, Long.MAX_VALUE, 1, true);
    Window cheap = new Window(1, 1, 1, true);
    for (int i = 0; i < 5; i++) {
      all.add(new Measurement(i, Group.CONTROL, i % 2, 9, 9, i % 2 == 0 ? dear : cheap));
      all.add(new Measurement(i, Group.WARM, 0, 9, 9, cheap));
      all.add(new Measurement(i, Group.WARM, 1, 9, 9, dear));
    }
    assertThat(ofOnePeriod(all).orElseThrow().speed().high()).isFinite();
  }

  /** The controls' windows end before all requests get dearer, or take in a time before that. */
  @ParameterizedTest
  @CsvSource({"-600000, 600000", "-100000, 600000", "0, 1200000"})
  void windows_ofAnotherPeriod_areNotCompared(long heardAtMs, long lengthMs) {
    List<Report> all = new ArrayList<>();
    for (int i = 0; i < 7; i++) {
      Window dear = new Window(600_000, 120_000 + i, 60_000, true);
      Window cheap = new Window(lengthMs, lengthMs / 10 + i, lengthMs / 10, true);
      all.add(new Report(new Measurement(i, Group.WARM, 0, 9, 9, dear), 0));
      all.add(new Report(new Measurement(i, Group.CONTROL, 0, 9, 9, cheap), heardAtMs));
    }
    assertThat(Verdict.of(all)).isEmpty();
  }

  @Test
  void instances_ofTwoAgesWhileTrafficChanges_areEachComparedWithTheirLike() {
    List<Report> all = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      Window young = new Window(20_000, 4_000 + i, 2_000, true);
      Window old = new Window(320_000, 32_000 + i, 32_000, true);
      all.add(
          new Report(new Measurement(i, i < 2 ? Group.CONTROL : Group.WARM, 0, 9, 9, young), i));
      all.add(
          new Report(
              new Measurement(i, i < 9 ? Group.CONTROL : Group.WARM, 0, 9, 9, old), -99_000));
    }
    assertThat(Verdict.of(all).orElseThrow().speed().value()).isCloseTo(1, within(0.01));
  }

  @Test
  void fourControls_areTooFew() {
    assertThat(ofOnePeriod(new SimFleet(1).reports(100, 4, 0.5))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "0, 100, true, true",
    "1, 100, true, false",
    "0, 200, true, false",
    "0, 100, false, false"
  })
  void controls_countOnlyIfSettledAndLikeTheWarm(
      long kind, long work, boolean isSettled, boolean count) {
    List<Measurement> all = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      all.add(new Measurement(i, Group.WARM, 0, 9, 9, new Window(90, 9, 100, true)));
      all.add(new Measurement(i, Group.CONTROL, kind, 9, 9, new Window(90, 9, work, isSettled)));
    }
    assertThat(ofOnePeriod(all).isPresent()).isEqualTo(count);
  }
}
