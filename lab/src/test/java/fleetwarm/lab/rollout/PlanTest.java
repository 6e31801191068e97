package fleetwarm.lab.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.lab.report.Life.Role;
import fleetwarm.lab.services.Oddity;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

final class PlanTest {
  private static final String FLEET =
      "--instances 800 --running 200 --over 600 --seconds 20 --builds 1,2 --own-shards --seeded"
          + " --mixes RETAIL,TRAVEL,GAMING --odd-percent 6 --late-percent 10";

  private static Plan plan(String arguments) {
    Plan plan = CommandLine.populateCommand(new Plan(), arguments.split(" "));
    plan.check();
    return plan;
  }

  @Test
  void fresh_overAllShares_isThePlanOfOneMachine() {
    List<Member> joined =
        IntStream.range(0, 7)
            .mapToObj(share -> plan(FLEET + " --shares 7 --share " + share))
            .flatMap(share -> share.fresh().stream())
            .toList();

    assertThat(joined).containsExactlyInAnyOrderElementsOf(plan(FLEET).fresh());
  }

  @Test
  void fresh_inAMixedFleet_hasItsQuotas() {
    List<Member.Variant> variants = plan(FLEET).fresh().stream().map(Member::variant).toList();

    assertThat(variants).filteredOn(v -> v.build() == 2).hasSize(400);
    assertThat(variants).filteredOn(v -> v.oddity() == Oddity.OTHER_FEE).hasSize(16);
    assertThat(variants).filteredOn(v -> v.traffic().lateChanges()).hasSize(80);
  }

  @Test
  void autoSeed_inAFleet_isForNewInstancesAlone() {
    Plan plan = plan(FLEET + " --auto-seed");

    assertThat(plan.fresh()).extracting(Member::seeding).containsOnly(Member.Seeding.IF_CHOSEN);
    assertThat(plan.alreadyRunning()).noneMatch(Member::maySeed);
  }

  @Test
  void controls_inAFleet_comeOnTopAndNeverSeed() {
    List<Member> fresh = plan(FLEET + " --auto-seed --controls 100").fresh();

    assertThat(fresh).filteredOn(one -> one.role() == Role.NEW).hasSize(800);
    assertThat(fresh)
        .filteredOn(one -> one.role() == Role.CONTROL)
        .hasSize(100)
        .noneMatch(Member::maySeed);
  }

  @Test
  void shards_ofCanariesRunningAndFresh_allDiffer() {
    Plan plan = plan(FLEET);

    assertThat(
            Stream.of(plan.canaries(), plan.alreadyRunning(), plan.fresh())
                .flatMap(List::stream)
                .map(Member::shard))
        .hasSize(1006)
        .doesNotHaveDuplicates();
  }

  @Test
  void busyAtOnce_overAPeriod_countsOverlappingTurns() {
    assertThat(plan(FLEET).busyAtOnce()).isEqualTo(27);
    assertThat(plan("--instances 6 --over 12 --seconds 5 --shares 2 --share 1").busyAtOnce())
        .isEqualTo(2);
    assertThat(plan("--instances 9").busyAtOnce()).isEqualTo(9);
  }

  @Test
  void check_shareOutOfRange_namesTheOption() {
    assertThatThrownBy(() -> plan("--shares 2 --share 2")).hasMessageContaining("--share");
  }

  @Test
  void parse_faultOnAMissingNode_namesTheRange() {
    assertThat(Fault.parse("0.25:kill:busiest", 3))
        .isEqualTo(new Fault(0.25, Fault.Action.KILL, "busiest"));
    assertThatThrownBy(() -> Fault.parse("1:wipe:3", 3)).hasMessageContaining("0 to 2");
  }
}
