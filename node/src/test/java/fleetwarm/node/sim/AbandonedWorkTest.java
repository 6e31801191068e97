package fleetwarm.node.sim;

import static fleetwarm.node.sim.SimCanary.BUILD;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.serve.Budgets;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Request;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbandonedWorkTest {
  private final List<Answer> answers = new ArrayList<>();
  private SimCluster cluster;
  private SimNode node;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new SimCluster(Budgets.STANDARD, folder);
    node = cluster.nodes.get(0);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void follow_givenUpWhileTheDiskHangs_isDroppedAndTheOthersAreAnsweredLater(boolean isBoot) {
    follow(Cursor.START);
    cluster.runUntil(() -> !answers.isEmpty());
    byte[] position = ((Answer.Segments) answers.get(0)).position();
    Cursor cursor = isBoot ? Cursor.START : new Cursor(0, position);
    node.disk.hangsUntilMs = cluster.world.nowMs() + 40_000;
    node.store.writeNote("any", new byte[1]);
    SimReply patient = follow(cursor);

    for (int round = 0; round < 20; round++) {
      SimReply impatient = follow(cursor);
      cluster.runFor(800);
      assertThat(impatient.ended).isFalse();
      impatient.abandoned = true;
      cluster.runFor(1_000);
      assertThat(impatient.ended).isTrue();
    }
    answers.clear();
    cluster.runUntil(() -> patient.ended);
    assertThat(answers).singleElement().isInstanceOf(Answer.Segments.class);
  }

  private SimReply follow(Cursor cursor) {
    SimReply reply = new SimReply((answer, none) -> answers.add(answer));
    cluster.serviceOf(node).service.handle(new Request.Follow(BUILD, "", cursor, 0), reply);
    return reply;
  }
}
