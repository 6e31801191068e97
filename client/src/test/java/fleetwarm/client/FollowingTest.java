package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.ModelCache.Asked;
import fleetwarm.client.ModelCache.Health;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Heartbeat;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What faults cost a follower, in simulated time. It begins at node 0. */
class FollowingTest {
  private static final int PROMISED_MS = 2_000;
  private static final int SEGMENT_BYTES = 100_000;
  private static final int LARGE_PACK_SEGMENTS = 80;

  private ModelCache cache = new ModelCache(3, 1);

  @ParameterizedTest
  @CsvSource({"3, 0", "5, 0", "7, 0", "3, 1", "5, 1", "7, 1", "7, 20"})
  void boot_wholeMinorityStallsOrIsThin_costs200MsEach(int nodes, int bytesPerMs) {
    cache = new ModelCache(nodes, 1);
    cache.save(1, SEGMENT_BYTES);
    cache.nodes.subList(0, nodes / 2).forEach(node -> node.bytesPerMs = bytesPerMs);

    assertThat(boot()).isLessThan(nodes / 2 * 205L + 10);
    assertThat(cache.instance.reachable).containsExactly(true);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 2500", "1, 11000", "90, 0", "90, 500", "90, 2000", "90, 11000"})
  void boot_thinNodeIsBackFirstAfterAnOutage_leavesItAtOnce(int crowd, int outageMs) {
    cache.crowd = crowd;
    cache.save(3, SEGMENT_BYTES);
    cache.nodes.get(0).bytesPerMs = 20;
    setAll(Health.HANGS);
    cache.runFor(outageMs);
    cache.nodes.get(0).health = Health.WELL;
    cache.runFor(300);
    setAll(Health.WELL);

    assertThat(boot()).isLessThan(500);
  }

  /** A herd's first answers are late even without an outage, and the next are not much sooner. */
  @Test
  void boot_thinNodeInAHerdWhoseAnswersTakeHalfASecond_leavesItInTime() {
    cache.crowd = 90;
    cache.save(3, SEGMENT_BYTES);
    cache.nodes.get(0).bytesPerMs = 20;
    cache.nodes.forEach(node -> node.answerMs = 500);

    assertThat(boot()).isLessThan(PROMISED_MS);
  }

  @Test
  void boot_thinNodeInAHerdWhoseAnswersTakeSeconds_waitsForTwoOfThemAndNotThree() {
    cache.crowd = 90;
    cache.save(3, SEGMENT_BYTES);
    cache.nodes.get(0).bytesPerMs = 20;
    cache.nodes.forEach(node -> node.answerMs = 1_500);

    assertThat(boot()).isLessThan(2 * 1_500 + 600);
  }

  @Test
  void boot_allNodesAreSlowToAnswer_joinsNoSecondQueue() {
    cache.save(2, SEGMENT_BYTES);
    for (ModelCache.Node node : cache.nodes) {
      node.answerMs = 800;
      node.bytesPerMs = 200;
    }
    boot();

    assertThat(cache.requests).filteredOn(Asked::isForAPack).hasSize(3);
  }

  @Test
  void boot_allLinksAreFull_takesLittleMoreThanThePack() {
    cache = new ModelCache(5, 1);
    cache.save(20, SEGMENT_BYTES);
    cache.nodes.forEach(node -> node.bytesPerMs = 200);
    boot();

    assertThat(sentBytes()).isLessThan(20L * SEGMENT_BYTES * 9 / 8);
  }

  @Test
  void boot_takesMinutesButMakesHeadway_asksOnce() {
    cache = new ModelCache(1, 1);
    cache.save(3, SEGMENT_BYTES);
    cache.nodes.get(0).bytesPerMs = 2;

    assertThat(boot()).isBetween(150_000L, 151_000L);
    assertThat(cache.requests).filteredOn(Asked::isForAPack).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {35, LARGE_PACK_SEGMENTS})
  void revocation_duringALongDownload_arrivesAndEndsIt(int segments) {
    beginSlowDownload(segments);
    cache.isRevoked = true;

    assertThat(cache.msUntil(cache.shared.inbox::isRevoked)).isLessThan(1_100);
    long sent = sentBytes();
    cache.runFor(5_000);
    assertThat(sentBytes()).isEqualTo(sent);
  }

  @Test
  void revocation_codeIsDropped_tellsAtOnceAndThenEverySecond() {
    boot();
    cache.isRevoked = true;
    cache.msUntil(cache.shared.inbox::isRevoked);
    cache.runFor(100);
    cache.shared.warmth.noteDrop();
    cache.requests.clear();
    cache.runFor(2_200);

    assertThat(cache.requests)
        .extracting(asked -> asked.follow().state())
        .containsExactly(Census.REVOKED, Census.REVOKED, Census.REVOKED);
  }

  @Test
  void revocation_isConfirmed_letsTheNodeHoldTheNextPoll() {
    boot();
    cache.isRevoked = true;
    cache.msUntil(cache.shared.inbox::isRevoked);
    cache.shared.warmth.noteDrop();
    cache.requests.clear();
    cache.msUntil(() -> cache.requests.size() == 2);

    assertThat(cache.requests)
        .extracting(asked -> Heartbeat.mostFor(asked.follow()) > 0)
        .containsExactly(false, true);
  }

  @Test
  void entry_savedDuringALargePack_comesBeforeItsEnd() {
    beginSlowDownload(LARGE_PACK_SEGMENTS);
    cache.save(1, 100);

    assertThat(cache.msUntil(cache::hasTheLatest)).isLessThan(300);
    assertThat(cache.instance.booted).isFalse();
  }

  /** A node looks back from when a poll reaches it. */
  @ParameterizedTest
  @ValueSource(ints = {30, 300, 1_000})
  void entry_savedAtTheStartAndSidePollsAreHeldUp_stillComesBeforeThePacksEnd(int delayMs) {
    cache = new ModelCache(1, 1);
    cache.save(2 * LARGE_PACK_SEGMENTS, SEGMENT_BYTES);
    cache.nodes.get(0).bytesPerMs = 1_000;
    cache.runFor(5);
    cache.save(1, 100);
    cache.nodes.get(0).answerMs = delayMs;
    cache.msUntil(cache::hasTheLatest);

    assertThat(cache.instance.booted).isFalse();
    assertThat(cache.requests)
        .filteredOn(asked -> !asked.isForAPack())
        .allMatch(asked -> asked.follow().cursor().lookBackMs() - asked.atMs() <= 4L * delayMs);
  }

  @Test
  void outage_afterALargePack_asksAsSeldomAsAnyFollower() {
    beginSlowDownload(LARGE_PACK_SEGMENTS);
    setAll(Health.REFUSES);
    boot();
    setAll(Health.DEAD);
    cache.runFor(8_000);
    cache.requests.clear();
    cache.runFor(10_000);

    assertThat(cache.requests).hasSizeBetween(10, 26);
  }

  @Test
  void outage_endsWhileOneNodeStillHangs_bringsEntriesAndRevocationsInTime() {
    for (int seed = 0; seed < 20; seed++) {
      cache = new ModelCache(3, seed);
      boot();
      setAll(Health.REFUSES);
      cache.nodes.get(0).health = Health.HANGS;
      cache.runFor(12_000 + 500 * seed);
      cache.nodes.subList(1, 3).forEach(node -> node.health = Health.WELL);
      cache.runFor(2_000);
      cache.save(1, 100);
      assertThat(cache.msUntil(cache::hasTheLatest)).isLessThan(PROMISED_MS);

      cache.isRevoked = true;
      assertThat(cache.msUntil(cache.shared.inbox::isRevoked)).isLessThan(PROMISED_MS);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void entry_savedAsAMinorityHangsUnderAnIdleFollower_comesInTime(int nodes) {
    cache = new ModelCache(nodes, 1);
    cache.runFor(10_000);
    cache.nodes.subList(0, nodes / 2).forEach(node -> node.health = Health.HANGS);
    cache.save(1, 100);

    assertThat(cache.msUntil(cache::hasTheLatest)).isLessThan(1_300);
    assertThat(cache.instance.reachable).containsExactly(true);
  }

  @ParameterizedTest
  @CsvSource({"5, DEAD", "5, REFUSES", "5, HANGS", "7, DEAD"})
  void outage_endsWhileAMinorityStaysAway_bringsAnEntryInTime(int nodes, Health fault) {
    for (int seed = 0; seed < 20; seed++) {
      cache = new ModelCache(nodes, seed);
      boot();
      setAll(Health.DEAD);
      cache.runFor(8_000 + 700 * seed);
      setAll(Health.WELL);
      cache.nodes.subList(0, nodes / 2).forEach(node -> node.health = fault);
      cache.save(1, 100);

      assertThat(cache.msUntil(cache::hasTheLatest)).isLessThan(PROMISED_MS);
    }
  }

  /** A round asks one node more than a minority, and another as often as a token comes. */
  @ParameterizedTest
  @CsvSource({"REFUSES, 175", "HANGS, 20"})
  void outage_ofFiveNodesForLong_asksFewARound(Health fault, int mostInAMinute) {
    cache = new ModelCache(5, 1);
    boot();
    setAll(fault);
    cache.runFor(240_000);
    cache.requests.clear();
    cache.runFor(60_000);

    assertThat(cache.requests).hasSizeBetween(10, mostInAMinute);
  }

  @Test
  void refusal_namesADelay_sparesThatNodeForSoLong() {
    setAll(Health.REFUSES);
    cache.nodes.get(0).health = Health.HANGS;
    cache.nodes.get(1).delayMs = 5_000;
    cache.runFor(4_900);

    assertThat(cache.requests).filteredOn(asked -> asked.node() == 1).hasSize(1);
    cache.nodes.get(2).health = Health.WELL;
    assertThat(boot()).isLessThan(PROMISED_MS);
  }

  @Test
  void refusal_theOnlyNodeWithoutADelayThenHangs_asksTheOthersOnceTheirDelaysAreOver() {
    setAll(Health.REFUSES);
    cache.nodes.subList(1, 3).forEach(node -> node.delayMs = 1_000);
    cache.msUntil(() -> cache.shared.meters.away);
    setAll(Health.WELL);
    cache.nodes.get(0).health = Health.HANGS;

    assertThat(boot()).isBetween(900L, 1_700L);
  }

  @Test
  void refusal_allNodesNameADelay_isFollowedByAPause() {
    setAll(Health.REFUSES);
    cache.nodes.forEach(node -> node.delayMs = 1_000);
    cache.runFor(900);
    assertThat(cache.requests).hasSize(3);

    setAll(Health.WELL);
    assertThat(boot()).isLessThan(700);
  }

  @Test
  void idle_allNodesLoseEveryOtherHeartbeat_stopsMovingAndStillLeavesInTime() {
    cache = new ModelCache(5, 1);
    cache.nodes.forEach(node -> node.losesEveryOtherHeartbeat = true);
    cache.runFor(30_000);
    cache.requests.clear();
    cache.runFor(120_000);
    assertThat(cache.requests).hasSizeLessThan(70);

    int server = cache.requests.get(cache.requests.size() - 1).node();
    cache.nodes.get(server).health = Health.HANGS;
    cache.nodes.get((server + 1) % 5).health = Health.HANGS;
    cache.save(1, 100);
    assertThat(cache.msUntil(cache::hasTheLatest)).isLessThan(1_500);
  }

  /** Another node may have the entries in another order, and would start over. */
  @Test
  void feed_connectionsBreakAfterAFewSegments_goesOnAtTheSameNode() {
    boot();
    cache.nodes.forEach(node -> node.breaksAfterSegments = 3);
    cache.save(20, SEGMENT_BYTES);

    assertThat(cache.msUntil(cache::hasTheLatest)).isLessThan(PROMISED_MS);
    assertThat(cache.requests).allMatch(asked -> asked.node() == 0);
  }

  @Test
  void revocation_whileAPackAndASidePollAreBothLong_arrivesInTime() {
    cache = new ModelCache(1, 1);
    beginSlowDownload(LARGE_PACK_SEGMENTS);
    cache.save(50, SEGMENT_BYTES);
    cache.runFor(2_000);
    cache.isRevoked = true;

    assertThat(cache.msUntil(cache.shared.inbox::isRevoked)).isLessThan(1_100);
  }

  @Test
  void idle_proxyLosesHeartbeats_seesNoOutage() {
    cache = new ModelCache(1, 1);
    cache.nodes.get(0).losesHeartbeats = true;
    cache.runFor(60_000);

    assertThat(cache.instance.reachable).containsExactly(true);
  }

  @Test
  void idle_healthyNode_asksNoOtherAndSeldom() {
    cache.runFor(200_000);

    assertThat(cache.requests).hasSizeLessThan(20).allMatch(asked -> asked.node() == 0);
  }

  @Test
  void idle_aCrowdThatStartedTogether_renewsItsPollsAtDifferentTimes() {
    List<Long> seconds =
        LongStream.range(0, 40)
            .mapToObj(
                seed -> {
                  cache = new ModelCache(1, 7_919 * seed);
                  cache.runFor(60_000);
                  return cache.requests.get(cache.requests.size() - 1).atMs() / 1_000;
                })
            .toList();

    assertThat(Set.copyOf(seconds)).hasSizeGreaterThan(10);
  }

  @Test
  void firstNode_isBack_getsItsFollowersGradually() {
    List<Long> returnsMs = LongStream.range(0, 30).mapToObj(this::msUntilReturn).toList();

    assertThat(returnsMs).allMatch(ms -> ms > 15_000 && ms < 85_000);
    assertThat(returnsMs).filteredOn(ms -> ms < 50_000).hasSizeBetween(8, 22);
  }

  @Test
  void firstNode_staysAway_isAskedSeldomAndTheFollowerStaysWhereItIs() {
    cache.nodes.subList(0, 2).forEach(node -> node.health = Health.DEAD);
    boot();
    cache.requests.clear();
    cache.runFor(200_000);

    assertThat(cache.requests).filteredOn(asked -> asked.node() == 0).hasSizeBetween(2, 10);
    assertThat(cache.requests).noneMatch(asked -> asked.node() == 1);
  }

  private long msUntilReturn(long seed) {
    cache = new ModelCache(3, seed);
    cache.nodes.get(0).health = Health.DEAD;
    boot();
    setAll(Health.WELL);
    return cache.msUntil(
        () -> {
          Asked last = cache.requests.get(cache.requests.size() - 1);
          return last.node() == 0 && last.follow().waitMs() > 0;
        });
  }

  private long boot() {
    return cache.msUntil(() -> cache.instance.booted);
  }

  /** Returns once two thirds have come, and seconds are left. */
  private void beginSlowDownload(int segments) {
    cache.save(segments, SEGMENT_BYTES);
    cache.nodes.forEach(node -> node.bytesPerMs = 200);
    cache.msUntil(() -> cache.instance.entries.size() > segments * 2 / 3);
  }

  private void setAll(Health health) {
    cache.nodes.forEach(node -> node.health = health);
  }

  private long sentBytes() {
    return cache.nodes.stream().mapToLong(node -> node.sentBytes).sum();
  }
}
