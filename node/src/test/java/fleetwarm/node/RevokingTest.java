package fleetwarm.node;

import static fleetwarm.node.LocalCluster.await;
import static fleetwarm.node.TestInstance.BUILD;
import static fleetwarm.node.TestInstance.OTHER_BUILD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import fleetwarm.client.CacheClient;
import fleetwarm.client.Publication.State;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.protocol.Confirmations;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.NodeStatus.Build;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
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

  @Test
  void revoke_aFollowerWaits_itHearsAndPublishesNoMore() throws Exception {
    try (TestInstance follower = new TestInstance(cluster).awaitBoot();
        TestInstance other = new TestInstance(cluster.addresses(), cluster.key, OTHER_BUILD, "")) {
      admin.revoke(build());
      await("the revocation", () -> follower.isRevoked);
      assertThat(follower.publish("new", 1, "new").await(30_000)).isEqualTo(State.REFUSED);
      assertThat(other.awaitBoot().isRevoked).isFalse();
    }
  }

  @Test
  void publish_byAClientThatHasNotHeard_isRefusedByTheNodes() throws Exception {
    admin.revoke(build());
    long entries = build().entries();
    try (CacheClient deaf =
        CacheClient.startWithoutReceiving(
            new CacheClient.Config(cluster.addresses(), cluster.key, BUILD, ""))) {
      await(
          "every node to have it",
          () -> confirmations().stream().allMatch(Confirmations::isRevoked));
      assertThat(deaf.publish("new", 1, new byte[] {1}, List.of()).await(30_000))
          .isEqualTo(State.REFUSED);
    }
    assertThat(build().entries()).isEqualTo(entries);
  }

  @Test
  void confirmations_listOnlyInstancesThatHaveDroppedTheCodeAndStillRun() throws Exception {
    try (TestInstance busy = new TestInstance(cluster).awaitBoot()) {
      busy.client.reportRevoked(); // Too early to count.
      try (TestInstance prompt = new TestInstance(cluster).awaitBoot()) {
        admin.revoke(build());
        await("the revocation", () -> busy.isRevoked && prompt.isRevoked);
        prompt.client.reportRevoked();
        await("a confirmation", () -> confirmed().equals(Set.of(prompt.client.id())));
      }
      await("its end", () -> confirmed().isEmpty());
    }
  }

  private List<Confirmations> confirmations() throws InterruptedException {
    return admin.confirmations(cluster.addresses(), BUILD, problem -> {});
  }

  private Set<Long> confirmed() throws InterruptedException {
    return confirmations().stream()
        .flatMap(node -> node.agesMs().keySet().stream())
        .collect(Collectors.toSet());
  }

  @Test
  void revoke_ofAQuietBuild_endsALongPoll() throws Exception {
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
  void status_inAHurryWhileANodeHangs_doesWithoutIt() throws Exception {
    cluster.stop(0);
    // It takes connections, and never reads them. The tool's own timeout would outlast the test.
    try (ServerSocket hung = new ServerSocket(cluster.address(0).port());
        CacheAdmin patient = new CacheAdmin(cluster.addresses(), cluster.key, Duration.ofDays(1))) {
      assertThat(hung.isBound()).isTrue();
      assertThat(assertTimeoutPreemptively(Duration.ofMinutes(1), () -> patient.status("", true)))
          .map(answer -> answer.status() != null)
          .containsExactly(false, true, true);
    }
  }

  @Test
  void retire_aRevokedBuild_freesItsCodeAndKeepsItRevoked() throws Exception {
    admin.revoke(build());
    admin.retire(BUILD);
    admin.retire(BUILD);
    assertThat(build().entries()).isZero();
    try (TestInstance fresh = new TestInstance(cluster)) {
      await("the revocation", () -> fresh.isRevoked);
    }
  }

  @Test
  void revoke_ofABuildThatWasRetiredSinceItWasSeen_holds() throws Exception {
    Build seen = build();
    admin.retire(BUILD);
    admin.revoke(seen);
    assertThat(build().notes().revoked()).isTrue();
  }

  @Test
  void revoke_leavesPinsToChange() throws Exception {
    admin.revoke(build());
    admin.pin(build());
    assertThat(build().notes().pinned()).isTrue();
    admin.unpin(build(), admin.census(cluster.addresses()).get(0).member().cluster());
    assertThat(build().notes().pinned()).isFalse();
  }

  @Test
  void revoke_byAReader_isRefused() throws Exception {
    try (CacheAdmin reader =
        new CacheAdmin(cluster.addresses(), cluster.key.forReaders(), Duration.ofSeconds(1))) {
      assertThatThrownBy(() -> reader.revoke(build())).hasMessageContaining("reader");
    }
    assertThat(build().notes().revoked()).isFalse();
  }
}
