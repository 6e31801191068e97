package fleetwarm.node;

import static fleetwarm.node.TestInstance.BUILD;
import static fleetwarm.node.TestInstance.OTHER_BUILD;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.Publication;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServingTest {
  private LocalCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new LocalCluster(folder, 3).startAll();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void fetch_afterSave_findsTheEntryAtEveryNode() throws Exception {
    Entry entry = TestInstance.seed(cluster, "r", 1).get(0);
    for (int member = 0; member < 3; member++) {
      try (CacheAdmin admin = cluster.admin(member)) {
        Answer.Found found = admin.fetch(BUILD, entry.name());
        assertThat(found.entries()).containsExactly(entry);
        assertThat(found.chunks()).hasSize(3);
        assertThat(admin.fetch(BUILD, "r0", "").entries()).containsExactly(entry);
        assertThat(admin.fetch(BUILD, "r", "").entries()).isEmpty();
        assertThat(admin.fetch(OTHER_BUILD, entry.name()).entries()).isEmpty();
        assertThat(admin.fetch(BUILD, Hash.of(new byte[0])).entries()).isEmpty();
      }
    }
  }

  @Test
  void boot_afterSeeding_givesHottestRoutinesFirst() throws Exception {
    TestInstance.seed(cluster, "r", 200);
    List<String> hottestFirst = IntStream.range(0, 200).mapToObj(i -> "r" + (199 - i)).toList();
    LocalCluster.await("a sorted pack", () -> bootOn(0).equals(hottestFirst));
  }

  @Test
  void follow_fromAnEmptyBuild_bringsLaterEntriesOfThatBuildOnly() throws Exception {
    try (TestInstance follower = new TestInstance(cluster).awaitBoot();
        TestInstance other = new TestInstance(cluster.addresses(), cluster.key, OTHER_BUILD, "")) {
      other.save("other", 5);
      TestInstance.seed(cluster, "first", 1);
      follower.awaitRoutine("first0");
      TestInstance.seed(cluster, "second", 1);
      follower.awaitRoutine("second0");
      assertThat(follower.routines()).containsExactly("first0", "second0");
    }
  }

  @Test
  void follow_whenItsNodeDies_goesOnWithoutASecondPack() throws Exception {
    TestInstance.seed(cluster, "r", 2_000);
    try (TestInstance follower = new TestInstance(cluster).awaitBoot();
        CacheAdmin admin = cluster.admin()) {
      LocalCluster.await("all entries", () -> follower.received.size() == 2_000);
      TestInstance.seed(cluster, "tail", 1);
      follower.awaitRoutine("tail0");
      long polls = follower.client.counters().requests();
      LocalCluster.await(
          "a fresh bookmark", () -> follower.client.counters().requests() > polls + 2);
      long bytes = follower.client.counters().feedBytes();
      cluster.stop(nodeWithFollower(admin));
      TestInstance.seed(cluster, "late", 1);
      follower.awaitRoutine("late0");
      assertThat(follower.client.counters().feedBytes() - bytes).isLessThan(1_000);
    }
  }

  @Test
  void follow_idleFeed_stopsAskingAndStillGetsTheNextEntry() throws Exception {
    try (TestInstance follower = new TestInstance(cluster).awaitBoot()) {
      LocalCluster.await(
          "3.5 s without a request",
          () -> {
            long requests = follower.client.counters().requests();
            Thread.sleep(3_500);
            return follower.client.counters().requests() == requests;
          });
      TestInstance.seed(cluster, "late", 1);
      follower.awaitRoutine("late0");
    }
  }

  @Test
  void crowd_manyReadersHaveBooted_countsOnlyPublishersForAPublisher() throws Exception {
    List<TestInstance> readers = bootOnFirstNode(5, cluster.key.forReaders());
    try {
      assertThat(crowdAtFirstNode()).isOne();
    } finally {
      readers.forEach(TestInstance::close);
    }
  }

  @Test
  void crowd_oneInstanceRestartsTwentyTimes_countsItOnce() throws Exception {
    for (int i = 0; i < 20; i++) {
      bootOnFirstNode(1, cluster.key).forEach(TestInstance::close);
    }
    awaitCrowdOfOne();
  }

  @Test
  void crowd_instancesLeave_falls() throws Exception {
    List<TestInstance> others = bootOnFirstNode(8, cluster.key);
    try {
      assertThat(crowdAtFirstNode()).isGreaterThanOrEqualTo(8);
    } finally {
      others.forEach(TestInstance::close);
    }
    awaitCrowdOfOne();
  }

  private List<TestInstance> bootOnFirstNode(int count, FleetKey key) throws Exception {
    List<TestInstance> instances = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      instances.add(new TestInstance(List.of(cluster.address(0)), key, BUILD, ""));
    }
    for (TestInstance instance : instances) {
      instance.awaitBoot();
    }
    return instances;
  }

  /** Each look is one more start, so a count that only decays with time never gets there. */
  private void awaitCrowdOfOne() throws Exception {
    LocalCluster.await("a crowd of one", () -> crowdAtFirstNode() == 1);
  }

  private int crowdAtFirstNode() throws IOException {
    Request boot = new Request.Follow(BUILD, "", Cursor.START, 0);
    return ((Answer.Segments) Wire.ask(cluster.address(0), cluster.key, boot)).crowd();
  }

  @Test
  void boot_afterOddPublishersCameFirstAndInNumbers_hasTheOrdinaryVariant() throws Exception {
    try (TestInstance odd = new TestInstance(cluster);
        TestInstance ordinary = new TestInstance(cluster)) {
      for (int i = 0; i < 30; i++) {
        assertThat(odd.publish("r", 1, "odd " + i).await(30_000))
            .isEqualTo(Publication.State.SAVED);
      }
      // A node goes by the order in which it got them, and a slow one may still lack some.
      for (int member = 0; member < 3; member++) {
        try (CacheAdmin admin = cluster.admin(member)) {
          assertThat(admin.fetch(BUILD, "r", "").entries()).hasSize(30);
        }
      }
      assertThat(ordinary.publish("r", 1, "plain").await(30_000))
          .isEqualTo(Publication.State.SAVED);
    }
    try (TestInstance reporter = new TestInstance(cluster).awaitBoot()) {
      LocalCluster.await("the ordinary variant", () -> codesOf(reporter).contains("plain"));
      reporter.received.forEach(
          entry -> reporter.client.report(entry, TestInstance.codeOf(entry).equals("plain")));
      LocalCluster.await(
          "a capped pack that leads with the ordinary variant",
          () -> {
            Thread.sleep(100);
            try (TestInstance fresh = new TestInstance(cluster).awaitBoot()) {
              return fresh.received.size() <= 4 && codesOf(fresh).indexOf("plain") == 0;
            }
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restart_buildWasInUse_buildsItsPackUnasked(boolean wiped) throws Exception {
    TestInstance.seed(cluster, "r", 500);
    // The use of a build is written down once a second.
    Thread.sleep(2_500);
    cluster.stop(0);
    if (wiped) {
      cluster.wipe(0);
    }
    cluster.start(0);
    LocalCluster.await("ready", () -> Wire.get(cluster.address(0), "/ready").contains(" 200 "));
    LocalCluster.await(
        "a pack that nobody asked for",
        () -> !Wire.get(cluster.address(0), "/metrics").contains("pack_file_bytes 0.0\n"));
  }

  private static List<String> codesOf(TestInstance instance) {
    return instance.received.stream().map(TestInstance::codeOf).toList();
  }

  private List<String> bootOn(int member) throws Exception {
    try (TestInstance fresh =
        new TestInstance(List.of(cluster.address(member)), cluster.key, BUILD, "")) {
      return fresh.awaitBoot().routines();
    }
  }

  private static int nodeWithFollower(CacheAdmin admin) throws InterruptedException {
    while (true) {
      for (CacheAdmin.NodeAnswer answer : admin.status()) {
        if (answer.status().followers() > 0) {
          return answer.status().member().index();
        }
      }
    }
  }
}
