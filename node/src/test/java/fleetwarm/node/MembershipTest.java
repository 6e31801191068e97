package fleetwarm.node;

import static fleetwarm.node.TestInstance.BUILD;
import static fleetwarm.node.TestInstance.seed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.client.Address;
import fleetwarm.client.Publication;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.disk.Batch;
import fleetwarm.node.disk.RocksDisk;
import fleetwarm.node.disk.Waits;
import fleetwarm.node.replica.Members;
import fleetwarm.node.replica.Standing;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
  @TempDir Path folder;
  private LocalCluster cluster;

  @BeforeEach
  void create() {
    cluster = new LocalCluster(folder, 3);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void diskOfAnotherCluster_sameAddressesAndKey_cannotJoin() throws Exception {
    cluster.startAll();
    seed(cluster, "foreign", 3);
    cluster.close();
    Files.move(cluster.data(0), folder.resolve("foreign"));
    cluster.wipe(1);
    cluster.wipe(2);
    cluster.startAll();
    cluster.wipe(0);
    Files.move(folder.resolve("foreign"), cluster.data(0));
    cluster.start(0);
    cluster.awaitLog("another cluster");
    assertThat(cluster.settledStanding(0)).isEqualTo(Standing.CATCHING_UP);
    try (CacheAdmin admin = cluster.admin(1)) {
      assertThat(admin.fetch(BUILD, "foreign0", "").entries()).isEmpty();
    }
  }

  @Test
  void diskOfAnotherMember_atStart_isRefused() throws Exception {
    cluster.startAll();
    cluster.stop(1);
    cluster.wipe(0);
    LocalCluster.copy(cluster.data(1), cluster.data(0));
    assertThatThrownBy(() -> cluster.start(0))
        .hasMessageContaining("belongs to member " + cluster.names.get(1));
  }

  @Test
  void diskOfAnotherFormat_atStart_isRefusedAndLeftAlone() throws Exception {
    try (RocksDisk disk = new RocksDisk(cluster.data(0), Runnable::run, line -> {}, new Waits())) {
      Batch batch = new Batch();
      batch.put(new byte[] {'V'}, new byte[] {2});
      disk.commit(batch, () -> {});
    }
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("format version [2]");
    }
  }

  @Test
  void oneNodeUnderTwoNames_amongThePeers_countsOnce() throws Exception {
    List<String> names =
        List.of(
            cluster.names.get(0), cluster.names.get(1), "localhost:" + cluster.address(1).port());
    cluster.start(0, Members.of(names, names.get(0)));
    cluster.start(1, Members.of(names, names.get(1)));
    cluster.awaitLog("is the same node as");
    assertThat(cluster.settledStanding(0)).isEqualTo(Standing.FORMING);
  }

  @Test
  void oneNodeUnderTwoAddresses_atAPublisher_countsOnce() throws Exception {
    cluster.startAll();
    Address alias = new Address("localhost", cluster.address(0).port());
    try (TestInstance publisher =
        new TestInstance(List.of(cluster.address(0), alias), cluster.key, BUILD, "")) {
      assertThat(publisher.publish("r", 1, "code").await(1_000))
          .isEqualTo(Publication.State.QUEUED);
    }
  }

  @Test
  void nodeWithOtherPeers_sameKey_cannotJoin() throws Exception {
    cluster.start(1, 2);
    List<String> others =
        List.of(
            cluster.names.get(0), cluster.names.get(1), "localhost:" + cluster.address(2).port());
    cluster.start(0, Members.of(others, others.get(0)));
    cluster.awaitLog("other --peers");
    assertThat(cluster.settledStanding(1)).isEqualTo(Standing.FORMING);
  }

  @Test
  void loneReplacement_withTheOthersDown_isNotBelieved() throws Exception {
    replaceWithALoneNode();
    cluster.stop(0, 1);
    try (CacheAdmin admin =
        new CacheAdmin(cluster.addresses(), cluster.key, Duration.ofSeconds(2))) {
      assertThatThrownBy(() -> admin.fetch(BUILD, "r0", "")).hasMessageContaining("cluster of 1");
      assertThatThrownBy(() -> admin.retire(BUILD)).hasMessageContaining("cluster of 1");
    }
  }

  @Test
  void loneReplacement_besideTheOthers_keepsNoFollower() throws Exception {
    replaceWithALoneNode();
    for (int i = 0; i < 20; i++) {
      try (TestInstance follower = new TestInstance(cluster)) {
        follower.awaitRoutine("r0");
      }
    }
  }

  @Test
  void clusterOfOne_underTwoAddresses_servesAndRetires() throws Exception {
    startAlone(0);
    List<Address> both =
        List.of(cluster.address(0), new Address("localhost", cluster.address(0).port()));
    try (TestInstance instance = new TestInstance(both, cluster.key, BUILD, "");
        TestInstance follower = new TestInstance(both, cluster.key, BUILD, "");
        CacheAdmin admin = new CacheAdmin(both, cluster.key, Duration.ofSeconds(10))) {
      instance.save("r", 1);
      follower.awaitRoutine("r0");
      assertThat(admin.fetch(BUILD, "r0", "").entries()).hasSize(1);
      assertThat(admin.retire(BUILD)).isEqualTo(1);
    }
  }

  private void replaceWithALoneNode() throws Exception {
    cluster.startAll();
    cluster.wipe(2);
    seed(cluster, "r", 1);
    startAlone(2);
  }

  private void startAlone(int member) throws Exception {
    String name = cluster.names.get(member);
    cluster.start(member, Members.of(List.of(name), name));
    cluster.awaitReady(member);
  }

  @Test
  void nodeWithAnotherKey_inAFormedCluster_getsNothing() throws Exception {
    cluster.startAll();
    seed(cluster, "r", 1);
    cluster.wipe(0);
    cluster.key = FleetKey.generate();
    cluster.start(0);
    cluster.awaitLog("another fleet key");
    try (CacheAdmin admin = cluster.admin(0)) {
      assertThat(admin.status().get(0).status().builds()).isEmpty();
    }
  }

  @Test
  void keyRotation_nodeByNode_neverStopsService() throws Exception {
    cluster.startAll();
    FleetKey old = cluster.key;
    FleetKey next = FleetKey.generate();
    try (TestInstance follower = new TestInstance(cluster.addresses(), old.and(next), BUILD, "");
        TestInstance publisher = new TestInstance(cluster.addresses(), next.and(old), BUILD, "")) {
      int step = 0;
      for (FleetKey key : List.of(old.and(next), next)) {
        cluster.key = key;
        for (int member = 0; member < 3; member++, step++) {
          cluster.stop(member);
          publisher.save("step " + step + " r", 1);
          follower.awaitRoutine("step " + step + " r0");
          cluster.start(member);
          cluster.awaitReady(member);
        }
      }
    }
  }
}
