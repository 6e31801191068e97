package fleetwarm.node.sim;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.replica.Members;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Latches;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Request.Retire.Step;
import fleetwarm.protocol.Revocation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Histories of a retire that are too particular for random schedules to find. */
class VotesTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");
  private static final Hash BUILD = Writers.BUILDS.get(0);
  private static final long SETTLE_MS = 10_000;

  private final World world = new World(1, Bug.NONE, line -> {});
  private final List<SimNode> nodes = new ArrayList<>();
  private final SimNetwork network = new SimNetwork(world, nodes);
  private final Faults faults = new Faults(world, nodes, network, new Promises(nodes));
  private final List<Long> tokens = new ArrayList<>();

  @BeforeEach
  void holdEverywhere() {
    for (int i = 0; i < NAMES.size(); i++) {
      nodes.add(new SimNode(world, new Members(NAMES, i), network, node -> {}));
    }
    nodes.forEach(SimNode::start);
    world.runFor(SETTLE_MS);
    send(Step.HOLD, nodes);
  }

  @Test
  void hold_toolVanishes_endsAndCannotBeVotedOnOrReplayed() {
    assertThat(nodes).noneMatch(this::acknowledges);
    world.runFor(SETTLE_MS);

    send(Step.HOLD, nodes);
    send(Step.VOTE, nodes);

    assertThat(nodes).allMatch(this::acknowledges);
  }

  @Test
  void hold_replayedAfterARestartOfAll_holdsNothing() {
    world.runFor(SETTLE_MS);
    nodes.forEach(SimNode::losePower);
    nodes.forEach(SimNode::start);
    world.runFor(SETTLE_MS);

    send(Step.HOLD, nodes);

    assertThat(nodes).allMatch(this::acknowledges);
  }

  @Test
  void votes_aMemberDiesAndTwoOthersRestartInTurn_endTheEpochWithoutIt() {
    List<SimNode> others = nodes.subList(1, 5);
    nodes.get(0).losePower();
    send(Step.VOTE, others);
    for (SimNode node : others.subList(0, 2)) {
      node.losePower();
      node.start();
      world.runFor(1_500);
    }
    world.runFor(3 * SETTLE_MS);

    assertThat(others).extracting(VotesTest::epochOf).containsOnly(1L);
    assertThat(others).allMatch(node -> node.replica.heldBuilds().isEmpty());
  }

  @Test
  void vote_replayedAfterARestartOfAll_dropsNothing() {
    nodes.forEach(SimNode::losePower);
    nodes.forEach(SimNode::start);
    world.runFor(SETTLE_MS);
    List<Long> recorded = List.copyOf(tokens);

    send(Step.HOLD, nodes);
    tokens.retainAll(recorded);
    send(Step.VOTE, nodes);
    world.runFor(SETTLE_MS);

    assertThat(nodes).allMatch(this::acknowledges);
  }

  @Test
  void vote_reachesAllButOne_dropsNothing() {
    send(Step.VOTE, nodes.subList(1, 5));
    world.runFor(SETTLE_MS);

    assertThat(nodes).allMatch(this::acknowledges);
  }

  @Test
  void vote_oneMembersDiskHangs_letsTheOthersSaveAgainAndDropsNothing() {
    nodes.get(0).disk.hangsUntilMs = world.nowMs() + 3 * SETTLE_MS;
    send(Step.VOTE, nodes);
    world.runFor(SETTLE_MS);
    assertThat(nodes.subList(1, 5)).allMatch(this::acknowledges);

    world.runFor(3 * SETTLE_MS);
    assertThat(nodes).allMatch(this::acknowledges);
  }

  @Test
  void votes_countedByACutOffNodeAndAVoterLosesItsDisk_letNobodySaveInTheOldEpoch() {
    List<SimNode> others = nodes.subList(1, 5);
    send(Step.VOTE, others);
    faults.cutOff(nodes.subList(0, 1));
    send(Step.VOTE, nodes.subList(0, 1));
    assertThat(nodes).extracting(VotesTest::epochOf).containsExactly(1L, 0L, 0L, 0L, 0L);

    faults.wipe(nodes.get(1));
    nodes.get(1).start();
    world.runFor(SETTLE_MS);
    assertThat(others).allMatch(SimNode::isReady).noneMatch(this::acknowledges);

    network.heal();
    world.runFor(SETTLE_MS);
    assertThat(nodes).extracting(VotesTest::epochOf).containsOnly(1L);
  }

  @Test
  void revocation_afterACutOffNodeHasCountedTheVotes_isSavedAndOutlastsTheRetire() {
    List<SimNode> others = nodes.subList(1, 5);
    send(Step.VOTE, others);
    faults.cutOff(nodes.subList(0, 1));
    send(Step.VOTE, nodes.subList(0, 1));
    Note note = Revocation.NOTE;
    Request.Publish revoke =
        new Request.Publish(BUILD, 0, List.of(note.entry(BUILD, "")), List.of(note.chunk()));
    List<Answer> answers = new ArrayList<>();

    others.forEach(node -> node.replica.publish(revoke, answers::add));
    world.runFor(500);
    others.forEach(SimNode::losePower);
    others.forEach(SimNode::start);
    network.heal();
    world.runFor(SETTLE_MS);

    assertThat(answers).hasSize(4).hasOnlyElementsOfType(Answer.Published.class);
    assertThat(nodes)
        .extracting(
            node -> Latches.highest(node.store.shelf(), new BuildId(BUILD, 1), Note.Kind.REVOKED))
        .containsOnly(note.number());
  }

  private void send(Step step, List<SimNode> to) {
    long cluster = to.get(0).replica.member().cluster();
    Request.Retire request = new Request.Retire(step, BUILD, cluster, 0, 1, List.copyOf(tokens));
    NodeStatus.Build build = new NodeStatus.Build(BUILD, 0, 0, 0, 0, 0, BuildNotes.NONE);
    for (SimNode node : to) {
      node.replica.retire(
          request, any -> build, answer -> tokens.add(((Answer.Retiring) answer).token()));
    }
    world.runFor(500);
  }

  /** Whether it would store a publish in the first epoch. */
  private boolean acknowledges(SimNode node) {
    List<Answer> answers = new ArrayList<>();
    node.replica.publish(new Request.Publish(BUILD, 0, List.of(), List.of()), answers::add);
    world.runFor(100);
    return answers.get(0) instanceof Answer.Published told && told.receipt().epoch() == 0;
  }

  private static long epochOf(SimNode node) {
    return node.inspect().build(BUILD).id().epoch();
  }
}
