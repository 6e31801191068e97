package fleetwarm.node;

import static fleetwarm.node.TestInstance.BUILD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.client.CacheClient;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.client.admin.RollCall;
import fleetwarm.node.replica.Members;
import fleetwarm.node.replica.Standing;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Seating;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes 0 to 2 found the cluster. */
class ChangingMembersTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir Path folder;
  private LocalCluster cluster;

  @BeforeEach
  void found() throws Exception {
    cluster = new LocalCluster(folder, 6);
    start(names(0, 1, 2), 0, 1, 2);
    cluster.awaitReady(0, 1, 2);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void allReplaced_underInstancesThatKnewOneName_theyGoOnAndNothingIsLost() throws Exception {
    try (TestInstance publisher = instance(cluster.key);
        TestInstance follower = instance(cluster.key.forReaders())) {
      publisher.save("before", 3);
      follower.awaitRoutine("before0");
      try (CacheAdmin admin = tool(0)) {
        admin.pin(builds(admin).stream().reduce(NodeStatus.Build::and).orElseThrow());
      }
      start(cluster.names, 3, 4, 5);
      add(3, 4, 5);
      publisher.save("between", 1);
      assertThat(remove(0, 1, 2).roster().names()).isEqualTo(names(3, 4, 5));
      cluster.awaitStanding(0, Standing.GUEST);
      cluster.wipe(1);
      cluster.wipe(2);
      cluster.stop(3);

      publisher.save("after", 1);
      follower.awaitRoutine("after0");
    }
    try (CacheAdmin admin = tool(0)) {
      for (String routine : List.of("before2", "between0", "after0")) {
        assertThat(admin.fetch(BUILD, routine, "").entries()).hasSize(1);
      }
      assertThat(builds(admin)).hasSize(2).allMatch(build -> build.notes().pinned());
    }
  }

  @Test
  void deadMember_replacedByAnotherName_retireWorksAgain() throws Exception {
    try (TestInstance publisher = instance(cluster.key)) {
      publisher.save("r", 1);
    }
    cluster.stop(2);
    start(names(0, 1, 3), 3);
    add(3);
    assertThat(remove(2).roster()).isEqualTo(remove(2).roster());
    try (CacheAdmin admin = tool(0)) {
      assertThat(admin.retire(BUILD)).isEqualTo(1);
    }
    start(names(0, 1, 2), 2);
    cluster.awaitStanding(2, Standing.GUEST);
  }

  @Test
  void memberThatMissedAChange_withPeersOfBeforeOrAfter_comesBack() throws Exception {
    cluster.stop(2);
    start(names(0, 1, 2, 3, 4), 3, 4);
    add(3, 4);
    cluster.wipe(1);
    start(names(0, 1, 2), 1);
    start(names(0, 1, 2, 3, 4), 2);
    cluster.awaitReady(1, 2);
    try (CacheAdmin admin = tool(1)) {
      RollCall now = admin.members(line -> {}).list();
      assertThat(now.roster().names()).hasSize(5).allMatch(now::votes);
    }
  }

  @Test
  void wipedFounder_withThePeersOfAChangeToCome_recoversBeforeIt() throws Exception {
    try (TestInstance publisher = instance(cluster.key)) {
      publisher.save("r", 1);
    }
    cluster.wipe(1);
    start(names(0, 1, 2, 3, 4), 1, 3, 4);

    cluster.awaitReady(1);
    cluster.stop(2);
    add(3, 4);

    try (CacheAdmin admin = tool(1)) {
      assertThat(admin.fetch(BUILD, "r0", "").entries()).hasSize(1);
    }
  }

  @Test
  void lostMajority_afterAChange_isAcceptedUnderTheNewMembers() throws Exception {
    start(names(0, 1, 3), 3);
    add(3);
    remove(2);
    cluster.stop(2);
    cluster.wipe(1);
    try (TestInstance publisher = instance(cluster.key)) {
      publisher.save("r", 1);
    }
    cluster.wipe(0);
    cluster.acceptLoss = true;
    start(names(0, 1, 2), 0, 1);
    cluster.awaitReady(0, 1);
    try (CacheAdmin admin = tool(0)) {
      assertThat(admin.fetch(BUILD, "r0", "").entries()).hasSize(1);
    }
  }

  @Test
  void change_thatWouldHarm_isRefused() throws Exception {
    assertThatThrownBy(() -> remove(0)).hasMessageContaining("at least 3 members");
    assertThatThrownBy(() -> remove(5)).hasMessageContaining("is not among the members");
    start(names(3), 3);
    cluster.awaitReady(3);
    assertThatThrownBy(() -> add(3)).hasMessageContaining("is of another cluster");
    try (CacheAdmin admin = tool(0)) {
      assertThatThrownBy(() -> admin.members(line -> {}).add(names(4), Duration.ZERO))
          .hasMessageContaining(cluster.names.get(4) + " to start");
      assertThat(admin.members(line -> {}).list().roster().generation()).isZero();
    }
  }

  @Test
  void change_underADerivedKey_isRefused() throws Exception {
    Seating told = (Seating) Wire.ask(cluster.address(0), cluster.key, Request.Members.ask());
    Roster more = told.roster().with(cluster.names.get(3), 1);
    Request enact = new Request.Members(Request.Members.Move.ENACT, told.cluster(), 0, 0, more);

    assertThat(Wire.ask(cluster.address(0), cluster.key.forService("pay"), enact))
        .isInstanceOf(Answer.Refused.class);
    assertThatThrownBy(() -> Wire.ask(cluster.address(0), cluster.key.forReaders(), enact))
        .hasMessageContaining("401");
    assertThat(Wire.get(cluster.address(0), Roster.PATH))
        .endsWith("\r\n\r\n" + String.join("\n", names(0, 1, 2)) + "\n");
  }

  private static List<NodeStatus.Build> builds(CacheAdmin admin) throws InterruptedException {
    return admin.status().stream()
        .filter(answer -> answer.status() != null)
        .flatMap(answer -> answer.status().builds().stream())
        .toList();
  }

  private RollCall add(int... nodes) throws Exception {
    try (CacheAdmin admin = tool(0)) {
      return admin.members(line -> {}).add(names(nodes), PATIENCE);
    }
  }

  private RollCall remove(int... nodes) throws Exception {
    try (CacheAdmin admin = tool(0)) {
      return admin.members(line -> {}).remove(names(nodes), /* mayBeUnknown= */ false, PATIENCE);
    }
  }

  private CacheAdmin tool(int node) {
    return CacheAdmin.ofMembers(
        List.of(cluster.address(node)), cluster.key, Duration.ofSeconds(30));
  }

  private TestInstance instance(FleetKey key) throws Exception {
    return new TestInstance(new CacheClient.Config(List.of(cluster.address(0)), key, BUILD, ""));
  }

  private void start(List<String> peers, int... nodes) throws IOException {
    for (int node : nodes) {
      cluster.start(node, Members.of(peers, cluster.names.get(node)));
    }
  }

  private List<String> names(int... nodes) {
    return IntStream.of(nodes).mapToObj(cluster.names::get).toList();
  }
}
