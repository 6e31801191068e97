package fleetwarm.node;

import static fleetwarm.node.TestInstance.BUILD;
import static fleetwarm.node.TestInstance.OTHER_BUILD;
import static fleetwarm.node.TestInstance.seed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.client.Address;
import fleetwarm.client.Publication;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.replica.Quotas;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionTest {
  private static final String LARGE_CODE = "x".repeat(2_000);

  private LocalCluster cluster;

  @BeforeEach
  void create(@TempDir Path folder) {
    cluster = new LocalCluster(folder, 3);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void retire_whileANodeIsAway_dropsNothing() throws Exception {
    cluster.startAll();
    Entry entry = seed(cluster, "r", 5).get(0);
    cluster.stop(2);
    try (CacheAdmin hasty =
            new CacheAdmin(cluster.addresses(), cluster.key, Duration.ofSeconds(1));
        CacheAdmin admin = cluster.admin()) {
      assertThatThrownBy(() -> hasty.retire(BUILD)).hasMessageContaining("the build stays");
      cluster.startAll();
      assertThat(admin.fetch(BUILD, entry.name()).entries()).containsExactly(entry);
    }
  }

  @Test
  void retire_thenAnOldDiskComesBack_doesNotComeBack(@TempDir Path folder) throws Exception {
    cluster.startAll();
    Entry entry = seed(cluster, "r", 5).get(0);
    try (CacheAdmin stale = cluster.admin(2);
        CacheAdmin admin = cluster.admin()) {
      assertThat(stale.fetch(BUILD, entry.name()).entries()).hasSize(1);
      cluster.stop(2);
      LocalCluster.copy(cluster.data(2), folder.resolve("backup"));
      cluster.startAll();
      assertThat(admin.retire(BUILD)).isEqualTo(1);
      cluster.stop(2);
      cluster.restoreInPlace(2, folder.resolve("backup"));
      cluster.startAll();
      cluster.wipe(0);
      cluster.startAll();
      assertThat(stale.fetch(BUILD, entry.name()).entries()).isEmpty();
      assertThat(admin.status()).allMatch(answer -> answer.status().diskBytes() == 0);
    }
  }

  @Test
  void pin_ofABuildThatWasRetiredSinceItWasSeen_fails() throws Exception {
    cluster.startAll();
    seed(cluster, "r", 1);
    try (CacheAdmin admin = cluster.admin()) {
      var seen = new NodeStatus.Build(BUILD, 0, 1, 1, 0, 0, BuildNotes.NONE);
      admin.retire(BUILD);

      assertThatThrownBy(() -> admin.pin(seen)).hasMessageContaining("retired meanwhile");
      assertThat(admin.retire(BUILD)).isEqualTo(2);
    }
  }

  @Test
  void retire_thenAnEarlierPublishArrives_storesNothing() throws Exception {
    cluster.startAll();
    Chunk code = Chunk.of(new byte[] {1});
    Entry entry = Entry.of(new Label(BUILD, "r", "", 1, 1), code.hash(), List.of());
    Request publish = new Request.Publish(BUILD, 0, List.of(entry), List.of(code));
    byte[] recorded = new Outgoing(new Sealer(cluster.key), 0, publish).body();
    try (CacheAdmin admin = cluster.admin()) {
      postToAll(recorded);
      assertThat(admin.fetch(BUILD, entry.name()).entries()).containsExactly(entry);
      admin.retire(BUILD);
      postToAll(recorded);
      assertThat(admin.fetch(BUILD, entry.name()).entries()).isEmpty();
    }
  }

  @Test
  void retire_thenRollBack_servesOnlyWhatIsPublishedAgain() throws Exception {
    cluster.startAll();
    seed(cluster, "bad", 5);
    try (CacheAdmin admin = cluster.admin();
        TestInstance running = new TestInstance(cluster);
        TestInstance other = new TestInstance(cluster.addresses(), cluster.key, OTHER_BUILD, "")) {
      Entry kept = other.save("kept", 1).get(0);
      running.awaitRoutine("bad4");
      admin.retire(BUILD);
      seed(cluster, "good", 1);
      running.awaitRoutine("good0");
      for (int member = 0; member < 3; member++) {
        try (CacheAdmin one = cluster.admin(member);
            TestInstance fresh =
                new TestInstance(List.of(cluster.address(member)), cluster.key, BUILD, "")) {
          assertThat(one.fetch(OTHER_BUILD, kept.name()).entries()).containsExactly(kept);
          fresh.awaitRoutine("good0");
          assertThat(fresh.routines()).containsExactly("good0");
        }
      }
    }
  }

  @Test
  void publish_pastTheBuildsQuota_isRefusedAndNothingIsDropped() throws Exception {
    cluster.quotas = new Quotas(1_000, Long.MAX_VALUE);
    cluster.startAll();
    try (TestInstance publisher = new TestInstance(cluster);
        TestInstance other = new TestInstance(cluster.addresses(), cluster.key, OTHER_BUILD, "");
        CacheAdmin admin = cluster.admin()) {
      fillUp(publisher);
      assertThat(other.save("r", 1)).hasSize(1);
      assertThat(admin.fetch(BUILD, "large", "").entries()).hasSize(1);
    }
  }

  @Test
  void publish_pastTheDisksQuota_isRefusedUntilABuildIsRetired() throws Exception {
    cluster.quotas = new Quotas(Long.MAX_VALUE, 1_000);
    cluster.startAll();
    try (TestInstance publisher = new TestInstance(cluster);
        TestInstance other = new TestInstance(cluster.addresses(), cluster.key, OTHER_BUILD, "");
        CacheAdmin admin = cluster.admin()) {
      fillUp(publisher);
      Publication refused = publishInVain(other, "r");
      admin.retire(BUILD);
      assertThat(refused.await(30_000)).isEqualTo(Publication.State.SAVED);
      assertThat(other.save("r", 1)).hasSize(1);
    }
  }

  @Test
  void publish_refusedForTheQuota_hasNoPackKept() throws Exception {
    cluster.quotas = new Quotas(1_000, Long.MAX_VALUE);
    cluster.startAll();
    Address node = cluster.address(0);
    // Until then it would build the pack of whatever it has pulled.
    LocalCluster.await("its start", () -> Wire.get(node, "/ready").startsWith("HTTP/1.1 200"));
    assertThat(Wire.ask(cluster.address(1), cluster.key, publishOf(new byte[2_000])))
        .isInstanceOf(Answer.Published.class);
    LocalCluster.await(
        "the pull", () -> Wire.get(node, "/metrics").contains("fleetwarm_node_entries 1.0\n"));

    assertThat(Wire.ask(node, cluster.key, publishOf(new byte[1])))
        .isInstanceOf(Answer.Refused.class);

    LocalCluster.await(
        "the pack of the node that took one",
        () -> !Wire.get(cluster.address(1), "/metrics").contains("pack_file_bytes 0.0\n"));
    Thread.sleep(1_500);
    assertThat(Wire.get(node, "/metrics")).contains("pack_file_bytes 0.0\n");
  }

  private static Request publishOf(byte[] bytes) {
    Chunk code = Chunk.of(bytes);
    Entry entry = Entry.of(new Label(BUILD, "r", "", 1, 1), code.hash(), List.of());
    return new Request.Publish(BUILD, 0, List.of(entry), List.of(code));
  }

  @Test
  void fullNode_othersHaveRoom_stillPulls() throws Exception {
    cluster.start(0, 1);
    cluster.quotas = new Quotas(0, 0);
    cluster.start(2);
    cluster.awaitReady(0, 1, 2);
    Entry entry = seed(cluster, "r", 1).get(0);
    try (CacheAdmin full = cluster.admin(2)) {
      assertThat(full.fetch(BUILD, entry.name()).entries()).containsExactly(entry);
    }
  }

  private void fillUp(TestInstance publisher) throws Exception {
    assertThat(publisher.publish("large", 1, LARGE_CODE).await(30_000))
        .isEqualTo(Publication.State.SAVED);
    for (int member = 0; member < 3; member++) {
      try (CacheAdmin one = cluster.admin(member)) {
        assertThat(one.fetch(BUILD, "large", "").entries()).hasSize(1);
      }
    }
    publishInVain(publisher, "more").withdraw();
  }

  private static Publication publishInVain(TestInstance publisher, String routine)
      throws Exception {
    Publication publication = publisher.publish(routine, 1, "c");
    LocalCluster.await("a refusal", () -> publisher.client.counters().refused() == 1);
    assertThat(publisher.client.counters().full()).isTrue();
    assertThat(publication.state()).isEqualTo(Publication.State.QUEUED);
    return publication;
  }

  private void postToAll(byte[] frame) throws IOException {
    for (Address node : cluster.addresses()) {
      assertThat(Wire.post(node, Request.PATH, frame)).startsWith("HTTP/1.1 200");
    }
  }
}
