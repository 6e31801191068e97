package fleetwarm.node.serve;

import static fleetwarm.node.serve.SimElection.LOST;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.Bidder;
import fleetwarm.node.serve.SimElection.Instance;
import fleetwarm.protocol.Answer.Casting;
import fleetwarm.protocol.Request.Bid;
import fleetwarm.protocol.Stance;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ElectionTest {
  private static final int HERD = 800;
  private static final int SEEDS = Integer.getInteger("election.seeds", 10);
  private static final long MINUTE_MS = 60_000;

  private static void forEachSeed(Consumer<SimElection> scenario) {
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        scenario.accept(new SimElection(seed));
      } catch (AssertionError e) {
        throw new AssertionError("with the seed " + seed, e);
      }
    }
  }

  private static void tell(SimElection sim, List<Instance> seeders, Stance stance, int unshared) {
    sim.hasCode = true;
    seeders.forEach(seeder -> seeder.bidder.report(stance, unshared, sim.nowMs));
    sim.run(5_000);
  }

  private static void lack(SimElection sim, List<Instance> instances, int methods) {
    instances.forEach(instance -> instance.bidder.reportLack(methods, sim.nowMs));
    sim.run(5_000);
  }

  private static List<Instance> later(SimElection sim, int count) {
    List<Instance> started = sim.start(count, true);
    sim.run(5_000);
    return started.stream().filter(instance -> instance.bidder.isChosen()).toList();
  }

  /** The first gets no traffic until it has a second beside it. */
  private static void startTwoSeeders(SimElection sim) {
    sim.start(20, true);
    sim.run(5_000);
    Bidder first = sim.seeders().get(0).bidder;
    first.report(Stance.IDLE, 0, sim.nowMs);
    sim.run(10_000);
    first.report(Stance.SEEDING, 0, sim.nowMs);
    sim.run(5_000);
    assertThat(sim.seeders()).hasSize(2);
  }

  @Test
  void seeder_waitsForProfilesWithoutTraffic_oneOtherSeedsBesideIt() {
    forEachSeed(
        sim -> {
          sim.start(20, true);
          sim.run(5_000);
          for (int turn = 0; turn < 3; turn++) {
            tell(sim, sim.seeders(), Stance.SEEDING, Bid.STARVES);
            sim.run(5_000);
            assertThat(sim.seeders()).hasSize(2);
          }
          assertThat(later(sim, 20)).isEmpty();
        });
  }

  @Test
  void reseed_ofASeededBuild_takesALaterStartOnce() {
    forEachSeed(
        sim -> {
          sim.writesStamps = true;
          tell(sim, later(sim, 50), Stance.DONE, 0);
          for (int request : List.of(1, 2, 4)) {
            int before = sim.seeders().size();
            sim.request = request;
            sim.run(MINUTE_MS);
            assertThat(sim.seeders()).hasSize(before);
            List<Instance> again = later(sim, 50);
            assertThat(again).hasSize(1);
            tell(sim, again, Stance.DONE, 0);
            IntStream.range(0, SimElection.NODES).forEach(sim::restart);
            sim.run(MINUTE_MS);
            later(sim, 50);
            sim.run(MINUTE_MS);
            assertThat(sim.seeders()).hasSize(before + 1);
          }
        });
  }

  @Test
  void successor_goesOnOnlyFromASeederOfItsRoundThatHadTraffic() {
    forEachSeed(
        sim -> {
          sim.writesStamps = true;
          List<Instance> first = later(sim, 1);
          tell(sim, first, Stance.QUIT, 0);
          List<Instance> second = later(sim, 1);
          assertThat(placeOf(first).goesOn()).isFalse();
          assertThat(placeOf(second).goesOn()).isTrue();
          assertThat(placeOf(second).roundTag()).isEqualTo(placeOf(first).roundTag());

          tell(sim, second, Stance.IDLE, 0);
          List<Instance> beside = later(sim, 1);
          tell(sim, beside, Stance.QUIT, 0);
          tell(sim, second, Stance.QUIT, 0);
          List<Instance> afterASpare = later(sim, 1);
          assertThat(placeOf(beside).goesOn()).isFalse();
          assertThat(placeOf(afterASpare).goesOn()).isFalse();

          tell(sim, afterASpare, Stance.DONE, 0);
          sim.request = 1;
          List<Instance> again = later(sim, 1);
          assertThat(placeOf(again).goesOn()).isFalse();
          assertThat(placeOf(again).roundTag()).isNotEqualTo(placeOf(first).roundTag());
        });
  }

  private static Casting placeOf(List<Instance> chosen) {
    assertThat(chosen).hasSize(1);
    return chosen.get(0).bidder.place();
  }

  @Test
  void reseed_duringARound_waitsForItsEnd() {
    forEachSeed(
        sim -> {
          sim.writesStamps = true;
          List<Instance> first = later(sim, 50);
          sim.request = 2;
          assertThat(later(sim, 50)).isEmpty();
          tell(sim, first, Stance.DONE, 0);
          assertThat(later(sim, 50)).hasSize(1);
        });
  }

  @Test
  void herd_quickNodes_oneSeedsWithinASecond() {
    forEachSeed(
        sim -> {
          sim.start(HERD, true);
          sim.run(1_000);
          assertThat(sim.seeders()).hasSize(1);
          sim.run(2 * MINUTE_MS);
          assertThat(sim.seeders()).hasSize(1);
        });
  }

  @Test
  void herd_nodesTakeSecondsAndLoseAFifth_oneOrTwoSeed() {
    forEachSeed(
        sim -> {
          sim.delayMs = node -> sim.random.nextInt(5) == 0 ? LOST : sim.random.nextInt(2_500);
          sim.start(HERD, true);
          sim.run(MINUTE_MS);
          assertThat(sim.seeders()).hasSizeBetween(1, 2);
        });
  }

  @Test
  void herd_everyAnswerComesTooLate_noneSeedsUntilTheNodesRecover() {
    forEachSeed(
        sim -> {
          sim.delayMs = node -> 4_000 + sim.random.nextInt(4_000);
          sim.start(HERD, true);
          sim.run(MINUTE_MS);
          assertThat(sim.seeders()).isEmpty();
          sim.delayMs = node -> 1;
          sim.run(MINUTE_MS);
          assertThat(sim.seeders()).hasSizeBetween(1, 2);
        });
  }

  @Test
  void herd_firstTwoNodesAreDead_oneSeedsWithinSeconds() {
    forEachSeed(
        sim -> {
          sim.isInTouch[sim.node(0)] = false;
          sim.isInTouch[sim.node(1)] = false;
          sim.delayMs = node -> sim.isInTouch[node] ? 1 : LOST;
          sim.start(HERD, true);
          sim.run(3_000);
          assertThat(sim.seeders()).hasSize(1);
          sim.run(MINUTE_MS);
          assertThat(sim.seeders()).hasSize(1);
        });
  }

  @Test
  void herd_onlyItsPeersReachTheFirstNode_anotherStepsIn() {
    forEachSeed(
        sim -> {
          sim.delayMs = node -> node == sim.node(0) ? LOST : 1;
          sim.start(HERD, true);
          sim.run(MINUTE_MS);
          assertThat(sim.seeders()).hasSize(1);
        });
  }

  @Test
  void herd_nodesRestartInTurn_noMoreSeed() {
    forEachSeed(
        sim -> {
          sim.start(HERD, true);
          sim.run(5_000);
          sim.hasCode = sim.random.nextBoolean();
          for (int node = 0; node < SimElection.NODES; node++) {
            sim.restart(node);
            sim.run(10_000);
          }
          assertThat(sim.seeders()).hasSize(1);
        });
  }

  @Test
  void seeder_lostWhileAllNodesRestart_isReplacedByARunningInstance() {
    forEachSeed(
        sim -> {
          startTwoSeeders(sim);
          sim.hasCode = true;
          sim.seeders().get(0).isCutOff = true;
          IntStream.range(0, SimElection.NODES).forEach(sim::restart);
          sim.run(10_000);
          tell(sim, sim.seeders().subList(1, 2), Stance.IDLE, 0);
          sim.run(MINUTE_MS);
          assertThat(sim.seeders()).hasSize(3);
        });
  }

  @Test
  void seeder_aloneAndLostWhileAllNodesRestart_isReplacedByARunningInstance() {
    forEachSeed(
        sim -> {
          sim.writesStamps = true;
          sim.start(20, true);
          sim.run(5_000);
          tell(sim, sim.seeders(), Stance.SEEDING, 0);
          sim.seeders().get(0).isCutOff = true;
          IntStream.range(0, SimElection.NODES).forEach(sim::restart);
          sim.run(MINUTE_MS);
          assertThat(sim.seeders()).hasSize(2);
        });
  }

  @Test
  void seeder_cutOff_isReplacedByARunningInstance() {
    forEachSeed(
        sim -> {
          sim.start(HERD, true);
          sim.run(MINUTE_MS);
          sim.hasCode = true;
          Instance lost = sim.seeders().get(0);
          lost.isCutOff = true;
          sim.run(Stance.LEASE_MS + 2_000);
          assertThat(sim.seeders()).hasSize(2);
          lost.isCutOff = false;
          sim.run(MINUTE_MS);
          assertThat(sim.seeders()).hasSize(2);
        });
  }

  @Test
  void seeders_giveUp_onlyStartsReplaceThem() {
    forEachSeed(
        sim -> {
          sim.start(20, true);
          sim.run(5_000);
          tell(sim, sim.seeders(), Stance.QUIT, Bid.GAVE_UP);
          sim.run(10 * MINUTE_MS);

          assertThat(sim.seeders()).hasSize(1);
          assertThat(later(sim, 20)).hasSize(1);
        });
  }

  @Test
  void seeders_allDieOfSeeding_theFleetIsSpared() {
    SimElection sim = new SimElection(1);
    sim.start(100, true);
    for (int second = 0; second < 1_800; second += 5) {
      sim.run(5_000);
      sim.seeders().forEach(seeder -> seeder.isCutOff = true);
    }
    assertThat(sim.seeders()).hasSizeBetween(6, 14);
  }

  @Test
  void seeders_keepDying_noneIsChosenInTheEndEvenAfterARestart() {
    SimElection sim = new SimElection(1);
    sim.writesStamps = true;
    sim.start(100, true);
    while (sim.nowMs < 600 * MINUTE_MS) {
      sim.run(5_000);
      sim.hasCode = true;
      sim.seeders().forEach(seeder -> seeder.isCutOff = true);
    }
    assertThat(sim.seeders()).hasSizeBetween(Losses.MOST_DEATHS, Losses.MOST_DEATHS + 2);
    IntStream.range(0, SimElection.NODES).forEach(sim::restart);
    sim.run(10 * MINUTE_MS);
    assertThat(later(sim, 20)).isEmpty();
    assertThat(sim.seeders()).allMatch(seeder -> seeder.isCutOff);
  }

  @Test
  void reseed_afterSeedersKeptDying_hasStartsChosenAgain() {
    for (int minutes : List.of(5, 600)) {
      SimElection sim = new SimElection(1);
      sim.writesStamps = true;
      sim.start(100, true);
      while (sim.nowMs < minutes * MINUTE_MS) {
        sim.run(5_000);
        sim.hasCode = true;
        sim.seeders().forEach(seeder -> seeder.isCutOff = true);
      }
      sim.instances.forEach(instance -> instance.isCutOff = true);
      sim.run(Stance.LEASE_MS);
      sim.request = 2;
      List<Instance> again = later(sim, 20);
      assertThat(again).hasSize(1);
      tell(sim, again, Stance.QUIT, Bid.GAVE_UP);
      tell(sim, later(sim, 20), Stance.DONE, 0);
      assertThat(sim.isSeeded()).isTrue();
    }
  }

  @Test
  void lastWord_repeatedForANodeThatIsAway_endsNoLaterRound() {
    forEachSeed(
        sim -> {
          sim.writesStamps = true;
          List<Instance> first = later(sim, 1);
          int away = sim.node(SimElection.NODES - 1);
          sim.delayMs = node -> node == away ? LOST : 1;
          tell(sim, first, Stance.DONE, 0);
          sim.request = 2;
          assertThat(later(sim, 5)).hasSize(1);
          sim.restart(away);
          sim.run(Elections.LISTEN_MS);
          sim.delayMs = node -> 1;
          sim.run(MINUTE_MS);
          assertThat(sim.isSeeded()).isFalse();
        });
  }

  @Test
  void lastWord_saidWhileAllNodesAreDown_endsItsRoundOnceTheyAreBack() {
    forEachSeed(
        sim -> {
          sim.writesStamps = true;
          for (int request : List.of(0, 2)) {
            sim.request = request;
            List<Instance> seeder = later(sim, 1);
            tell(sim, seeder, Stance.SEEDING, 0);
            sim.delayMs = node -> LOST;
            tell(sim, seeder, Stance.DONE, 0);
            sim.run(5 * MINUTE_MS);
            IntStream.range(0, SimElection.NODES).forEach(sim::restart);
            sim.delayMs = node -> 1;
            sim.run(MINUTE_MS);
            assertThat(sim.isSeeded()).isTrue();
          }
        });
  }

  @Test
  void seeder_diesAfterEachNodeWasCutOffManyTimes_isReplacedAtOnce() {
    forEachSeed(
        sim -> {
          sim.start(1, true);
          sim.run(5_000);
          for (int turn = 0; turn < 6 * SimElection.NODES; turn++) {
            int away = turn % SimElection.NODES;
            sim.delayMs = node -> node == away ? LOST : 1;
            sim.run(20_000);
            sim.delayMs = node -> 1;
            sim.run(5_000);
          }
          sim.seeders().get(0).isCutOff = true;
          sim.run(Stance.LEASE_MS);
          assertThat(later(sim, 5)).hasSize(1);
        });
  }

  @Test
  void seeder_ofAnOldAndSmallFleet_isReplacedSoonAfterItsLease() {
    forEachSeed(
        sim -> {
          sim.start(3, true).forEach(instance -> instance.bidder.seeCrowd(3));
          sim.run(30 * MINUTE_MS);
          sim.seeders().get(0).isCutOff = true;
          sim.run(Stance.LEASE_MS + 7_000);
          assertThat(sim.seeders()).hasSize(2);
        });
  }

  @Test
  void start_seededBuild_asksOnceAndTakesCode() {
    SimElection sim = new SimElection(1);
    sim.hasCode = true;
    sim.start(HERD, true);
    sim.run(10 * MINUTE_MS);
    assertThat(sim.seeders()).isEmpty();
    assertThat(sim.bids).isEqualTo(HERD);
  }

  @Test
  void readers_aloneOnAnEmptyBuild_neverSeed() {
    SimElection sim = new SimElection(1);
    sim.start(HERD, false);
    sim.run(MINUTE_MS);
    assertThat(sim.seeders()).isEmpty();
  }

  @Test
  void seeders_oneIsDoneAndBothEnd_areNotReplaced() {
    forEachSeed(
        sim -> {
          startTwoSeeders(sim);
          tell(sim, sim.seeders().subList(0, 1), Stance.DONE, 0);
          sim.seeders().forEach(seeder -> seeder.isCutOff = true);
          sim.run(MINUTE_MS);
          assertThat(later(sim, 20)).isEmpty();
          assertThat(sim.seeders()).hasSize(2);
        });
  }

  @Test
  void seeders_oneIsDoneAndThenAllNodesRestart_noMoreSeed() {
    forEachSeed(
        sim -> {
          startTwoSeeders(sim);
          Instance late = sim.seeders().get(1);
          late.isCutOff = sim.random.nextBoolean();
          tell(sim, sim.seeders().subList(0, 1), Stance.DONE, 0);
          sim.run(MINUTE_MS);
          late.isCutOff = false;
          sim.run(5_000);
          assertThat(later(sim, 20)).isEmpty();
          IntStream.range(0, SimElection.NODES).forEach(sim::restart);
          tell(sim, List.of(late), Stance.IDLE, 0);
          assertThat(later(sim, 20)).isEmpty();
        });
  }

  @Test
  void lack_afterTheSeedersAreDone_aLaterStartSeeds() {
    forEachSeed(
        sim -> {
          List<Instance> first = sim.start(20, true);
          sim.run(5_000);
          lack(sim, first, 500);
          assertThat(later(sim, 20)).as("while code is coming").isEmpty();
          tell(sim, sim.seeders(), Stance.DONE, 100);
          sim.run(10_000);
          lack(sim, first, 120);
          assertThat(later(sim, 20)).as("for what no seeder can share").isEmpty();
          lack(sim, first, 500);
          sim.run(MINUTE_MS);
          assertThat(sim.seeders()).as("no running instance").hasSize(1);
          assertThat(later(sim, HERD)).hasSize(1);
        });
  }

  @Test
  void lack_seedersGetNoTraffic_laterStartsSeed() {
    SimElection sim = new SimElection(1);
    List<Instance> first = sim.start(20, true);
    sim.run(5_000);
    tell(sim, sim.seeders(), Stance.IDLE, 0);
    sim.run(5_000);
    assertThat(sim.seeders()).hasSize(2);
    tell(sim, sim.seeders(), Stance.IDLE, 0);
    assertThat(later(sim, 20)).isEmpty();
    lack(sim, first, 500);
    assertThat(later(sim, 20)).hasSize(1);
  }

  @Test
  void lack_thatNoSeederMends_bringsEverFewerRounds() {
    SimElection sim = new SimElection(1);
    sim.hasCode = true;
    List<Instance> first = sim.start(5, true);
    while (sim.nowMs < 60 * MINUTE_MS) {
      lack(sim, first, 500);
      tell(sim, later(sim, 1), Stance.DONE, 0);
    }
    assertThat(sim.seeders()).hasSizeBetween(2, 6);
  }
}
