package fleetwarm.node.sim;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.replica.Members;
import fleetwarm.node.replica.Standing;
import fleetwarm.node.serve.Budgets;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HerdTest {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final int HERD = 800;

  private final World world = new World(1, Bug.NONE, line -> {});
  private final List<SimNode> nodes = new ArrayList<>();
  private final SimNetwork network = new SimNetwork(world, nodes);
  private final List<Answer> answers = new ArrayList<>();
  private SimService first;

  @BeforeEach
  void start(@TempDir Path folder) {
    for (int i = 0; i < NAMES.size(); i++) {
      nodes.add(new SimNode(world, new Members(NAMES, i), network, node -> {}));
    }
    nodes.forEach(SimNode::start);
    world.runFor(5_000);
    Sealer sealer = new Sealer(FleetKey.generate());
    first =
        new SimService(new SimService.Setup(world, sealer, Budgets.STANDARD, folder), nodes.get(0));
  }

  @AfterEach
  void stop() {
    first.close();
  }

  @Test
  void boot_ofAHerd_sharesItsRoundsBetweenThePeers() {
    long idle = requestsInASecond();
    for (int i = 0; i < HERD; i++) {
      boot("");
    }

    long twoRounds = 2L * (NAMES.size() - 1);
    assertThat(requestsInASecond()).isLessThanOrEqualTo(idle + 2 * twoRounds);
    assertThat(answers).hasSize(HERD).allMatch(HerdTest::isAWholePack);
  }

  @Test
  void boot_ofMoreCohortsAtOnceThanPacksAreKept_givesEachItsPack() {
    for (int i = 0; i < HERD; i++) {
      boot("cohort " + i);
    }
    world.runFor(1_000);

    assertThat(answers).hasSize(HERD).allMatch(HerdTest::isAWholePack);
  }

  @Test
  void boot_atALoneSurvivorThatHasThePack_isRefused() {
    boot("");
    world.runFor(1_000);
    nodes.subList(1, NAMES.size()).forEach(SimNode::losePower);
    boot("");
    world.runFor(1_000);

    assertThat(answers).first().matches(HerdTest::isAWholePack);
    assertThat(answers).last().isEqualTo(Standing.CUT_OFF.refusal());
  }

  private static boolean isAWholePack(Answer answer) {
    return answer instanceof Answer.Segments pack
        && pack.position().length > 0
        && !pack.isPartial();
  }

  private long requestsInASecond() {
    long before = network.requests;
    world.runFor(1_000);
    return network.requests - before;
  }

  private void boot(String cohort) {
    first.service.handle(
        new Request.Follow(Hash.of(new byte[1]), cohort, Cursor.START, 0),
        new SimReply((answer, none) -> answers.add(answer)));
  }
}
