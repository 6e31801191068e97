package fleetwarm.node.savings;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Measurement;
import fleetwarm.protocol.Measurement.Group;
import fleetwarm.protocol.Measurement.Window;
import fleetwarm.protocol.Repair;
import fleetwarm.protocol.Repair.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RepairPolicyTest {
  private static final int LOOKS_PER_WEEK = 7 * 24 * 6;

  private final SimFleet fleet = new SimFleet(1);
  private RepairPolicy policy = new RepairPolicy();
  private Repair stored = Repair.of(0);
  private long nowMs = 1_800_000_000_000L;

  /** Each look has new reports from all instances. */
  private void look(int times, Supplier<List<Measurement>> reports) {
    for (int i = 0; i < times; i++) {
      nowMs += SimFleet.WINDOW_MS;
      store(policy.judge(stored, reports.get(), nowMs));
    }
  }

  private void store(Repair next) {
    assertThat(next.equals(stored) || next.note().number() > stored.note().number()).isTrue();
    assertThat(next.request()).isGreaterThanOrEqualTo(stored.request());
    stored = Repair.of(next.note().number());
    assertThat(stored).isEqualTo(next);
  }

  private List<Measurement> slow() {
    return fleet.reports(100, 16, 0.75);
  }

  private void seed() {
    store(RepairPolicy.afterSeeding(stored, stored.request(), nowMs));
  }

  /** After that, all instances of the simulated fleet count as later starts. */
  private void replaceAll() {
    nowMs += SimFleet.AGE_MS;
  }

  private boolean handsOver(Group group, long ageMs) {
    Measurement one = new Measurement(1, group, 0, ageMs, 0, new Window(9, 9, 9, true));
    return RepairPolicy.handsOver(stored, one, nowMs);
  }

  @Test
  void slowBuild_isSeededAgainOnce_andThenAllHandOver() {
    look(1, this::slow);
    assertThat(handsOver(Group.WARM, 1)).isFalse();
    look(1, this::slow);
    assertThat(stored.stage()).isEqualTo(Stage.SLOW);
    assertThat(List.of(Group.values()))
        .filteredOn(group -> handsOver(group, 1))
        .containsExactly(Group.WARM);
    int request = stored.request();
    seed();
    replaceAll();
    look(2, this::slow);
    assertThat(stored.stage()).isEqualTo(Stage.STAYS_SLOW);
    seed();
    look(20, () -> fleet.reports(100, 16, 1));
    assertThat(handsOver(Group.WARM, 1)).isTrue();
    assertThat(stored.request()).isEqualTo(request).isPositive();
  }

  @Test
  void reseededBuild_isJudgedByItsLaterStartsAlone() {
    look(2, this::slow);
    seed();
    look(5, this::slow);
    assertThat(stored.stage()).isEqualTo(Stage.RESEEDED);
    assertThat(handsOver(Group.WARM, SimFleet.AGE_MS)).isTrue();
    assertThat(handsOver(Group.WARM, SimFleet.WINDOW_MS)).isFalse();
    replaceAll();
    look(
        20,
        () -> {
          List<Measurement> all = fleet.reports(20, 16, 1);
          for (int i = 0; i < 100; i++) {
            all.add(fleet.one(Group.HANDING_OVER, 0.7, SimFleet.WARM_LOSS_S));
          }
          return all;
        });
    assertThat(stored.stage()).isEqualTo(Stage.RESEEDED);
  }

  @Test
  void seedersOfAnEarlierRequest_changeNothing() {
    look(2, this::slow);
    assertThat(RepairPolicy.afterSeeding(stored, stored.request() - 1, nowMs)).isEqualTo(stored);
  }

  @Test
  void operatorsRequest_givesASlowBuildAFreshStart() {
    look(2, this::slow);
    int request = stored.request();
    store(stored.then(Stage.RESEED_ASKED, nowMs / 1_000));
    assertThat(stored.request()).isGreaterThan(request);
    request = stored.request();
    seed();
    assertThat(stored.stage()).isEqualTo(Stage.NONE);
    assertThat(stored.request()).isEqualTo(request);
    assertThat(handsOver(Group.WARM, SimFleet.AGE_MS)).isFalse();
  }

  @Test
  void operatorsRequest_thatNoStartMeets_doesNotHoldUpARepair() {
    store(stored.then(Stage.RESEED_ASKED, nowMs / 1_000));
    look(2, this::slow);
    assertThat(stored.stage()).isEqualTo(Stage.SLOW);
  }

  @Test
  void operatorsRequest_thatNoStartMeets_isOutrankedByTheNext() {
    Repair first = stored.then(Stage.RESEED_ASKED, nowMs / 1_000);
    Repair second = Repair.of(first.then(Stage.RESEED_ASKED, nowMs / 1_000).note().number());
    assertThat(second.request()).isGreaterThan(first.request());
  }

  @Test
  void restartedNode_goesOnFromTheStoredState() {
    look(2, this::slow);
    seed();
    replaceAll();
    policy = new RepairPolicy();
    look(3, List::of);
    assertThat(stored.stage()).isEqualTo(Stage.RESEEDED);
    look(2, this::slow);
    assertThat(stored.stage()).isEqualTo(Stage.STAYS_SLOW);
  }

  @Test
  void soundBuild_lookedAtForTenWeeks_isLeftAlone() {
    look(10 * LOOKS_PER_WEEK, () -> fleet.reports(30, 8, 1));
    assertThat(stored.stage()).isEqualTo(Stage.NONE);
  }

  @Test
  void oneLiar_neitherCausesNorPreventsARepair() {
    for (Group group : List.of(Group.WARM, Group.CONTROL)) {
      for (long work : List.of(1L, 1_000_000_000L)) {
        Measurement lie =
            new Measurement(0, group, 0, work, 0, new Window(9_000, 9_000, work, true));
        stored = Repair.of(0);
        policy = new RepairPolicy();
        look(100, () -> with(fleet.reports(30, 8, 1), lie));
        assertThat(stored.stage()).isEqualTo(Stage.NONE);
        look(2, () -> with(slow(), lie));
        assertThat(stored.stage()).isEqualTo(Stage.SLOW);
      }
    }
  }

  private static List<Measurement> with(List<Measurement> honest, Measurement lie) {
    List<Measurement> all = new ArrayList<>(honest);
    all.add(0, lie);
    return all;
  }
}
