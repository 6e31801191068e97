package fleetwarm.node;

import static fleetwarm.node.LocalCluster.await;
import static fleetwarm.node.TestInstance.BUILD;
import static fleetwarm.node.TestInstance.OTHER_BUILD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import fleetwarm.client.CacheAdmin;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.NodeStatus.Build;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevokingTest {
  private LocalCluster cluster;
  private CacheAdmin admin;

  @BeforeEach
  void seed(@TempDir Path folder) throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
    admin = cluster.admin();
    TestInstance.seed(cluster, "old", 3);
  }

  @AfterEach
  void stop() throws Exception {
    admin.close();
    cluster.close();
  }

  private Build build() throws InterruptedException {
    return admin.status().stream()
        .map(CacheAdmin.NodeAnswer::status)
        .filter(Objects::nonNull)
        .flatMap(status -> status.builds().stream())
        .filter(build -> build.fingerprint().equals(BUILD))
        .reduce(Build::and)
        .orElseThrow();
  }

  private void lift() throws Exception {
    long id = admin.census(cluster.addresses()).get(0).member().cluster();
    admin.lift(build(), id);
  }

  @Test
  void revoke_aFollowerWaits_itHearsAndGetsWhatItMissedAfterTheLift() throws Exception {
    try (TestInstance follower = new TestInstance(cluster).awaitBoot();
        TestInstance other = new TestInstance(cluster.addresses(), cluster.key, OTHER_BUILD, "")) {
      admin.revoke(build());
      await("the revocation", () -> follower.isRevoked);
      TestInstance.seed(cluster, "new", 1);
      assertThat(other.awaitBoot().isRevoked).isFalse();
      assertThat(follower.routines()).doesNotContain("new0");

      lift();
      follower.awaitRoutine("new0");
      assertThat(follower.isRevoked).isFalse();
    }
  }

  @Test
  void reportRevoked_onlyAfterTheLift_isNotToldToTheNodes() throws Exception {
    try (TestInstance follower = new TestInstance(cluster).awaitBoot()) {
      admin.revoke(build());
      await("the revocation", () -> follower.isRevoked);
      lift();
      await("the lift", () -> !follower.isRevoked);
      follower.client.reportRevoked();
      follower.client.reportWarm();
      await(
          "a warm instance",
          () ->
              admin.census(cluster.addresses()).stream()
                  .flatMap(census -> census.groups().stream())
                  .anyMatch(group -> group.state().equals(Census.WARM)));
    }
  }

  @Test
  void revoke_aSecondTime_endsALongPoll() throws Exception {
    admin.revoke(build());
    lift();
    try (TestInstance follower = new TestInstance(cluster).awaitBoot()) {
      // The pack and the short polls come first.
      await("a long poll", () -> follower.client.counters().requests() >= 4);
      Thread.sleep(3L * Heartbeat.INTERVAL_MS);
      long startNs = System.nanoTime();
      admin.revoke(build());
      await("the revocation", () -> follower.isRevoked);
      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .isLessThan(Duration.ofMillis(Heartbeat.LONGEST_WAIT_MS * 3L / 4));
    }
  }

  @Test
  void revoke_aNodeMissedIt_thatNodeHandsOutNoCode() throws Exception {
    cluster.stop(0);
    admin.revoke(build());
    cluster.start(0);
    try (TestInstance fresh =
        new TestInstance(List.of(cluster.address(0)), cluster.key, BUILD, "")) {
      await("the revocation", () -> fresh.isRevoked);
      assertThat(fresh.received).isEmpty();
    }
  }

  @Test
  void statusInAHurry_aNodeHangs_doesWithoutIt() throws Exception {
    cluster.stop(0);
    // It takes connections, and never reads them. The tool's own timeout would outlast the test.
    try (ServerSocket hung = new ServerSocket(cluster.address(0).port());
        CacheAdmin patient = new CacheAdmin(cluster.addresses(), cluster.key, Duration.ofDays(1))) {
      assertThat(hung.isBound()).isTrue();
      assertThat(assertTimeoutPreemptively(Duration.ofMinutes(1), patient::statusInAHurry))
          .map(answer -> answer.status() != null)
          .containsExactly(false, true, true);
    }
  }

  @Test
  void retire_aRevokedBuild_onlyAsAPurge() throws Exception {
    assertThatThrownBy(() -> admin.purge(BUILD)).hasMessageContaining("is not revoked");
    admin.revoke(build());
    assertThatThrownBy(() -> admin.retire(BUILD)).hasMessageContaining("is revoked");
    try (TestInstance fresh = new TestInstance(cluster)) {
      await("the revocation", () -> fresh.isRevoked);
      admin.purge(BUILD);
      assertThat(fresh.awaitBoot().received).isEmpty();
      assertThat(fresh.isRevoked).isFalse();
    }
  }

  @Test
  void lift_byAReaderOrRecordedInAnotherCluster_isRefused() throws Exception {
    admin.revoke(build());
    Duration brief = Duration.ofSeconds(1);
    try (CacheAdmin reader = new CacheAdmin(cluster.addresses(), cluster.key.forReaders(), brief);
        CacheAdmin stranger = new CacheAdmin(cluster.addresses(), cluster.key, brief)) {
      assertThatThrownBy(() -> reader.lift(build(), 1)).hasMessageContaining("reader");
      assertThatThrownBy(() -> stranger.lift(build(), 1)).hasMessageContaining("no majority");
    }
    assertThat(build().notes().revoked()).isTrue();
  }
}
