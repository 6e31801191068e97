package fleetwarm.node.sim;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.serve.Budgets;
import fleetwarm.node.store.StandIns;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Revocation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LaterBuildsTest {
  private static final Note TRAITS = new Note(Note.Kind.TRAITS, "code\tpay", 1);
  private static final Chunk CODE = Chunk.of(new byte[1]);

  private final List<Answer> answers = new ArrayList<>();

  @Test
  void fetch_whileARevokedReleasesNewCodeIsBeingWritten_bringsNone(@TempDir Path folder) {
    try (SimCluster cluster = new SimCluster(Budgets.STANDARD, folder)) {
      Hash standIn = StandIns.of(SimCanary.BUILD, "pay");
      send(cluster, SimTools.publishOf(standIn, 0, List.of(Revocation.NOTE)));
      cluster.runFor(1_000);
      for (int kind = 0; kind < 20; kind++) {
        Hash build = Hash.of(new byte[kind]);
        for (int ms = 0; ms < 100; ms++) {
          send(
              cluster, ms == 50 ? firstCodeOf(build) : new Request.FetchRoutine(build, "r", "", 1));
          cluster.runFor(1);
        }
      }
      cluster.runFor(1_000);
    }

    assertThat(answers)
        .noneMatch(answer -> answer instanceof Answer.Found found && !found.entries().isEmpty())
        .contains(new Answer.Refused(Answer.Reason.INVALID, "the build is revoked"));
  }

  private static Request firstCodeOf(Hash build) {
    Entry entry = Entry.of(new Label(build, "r", "", 1, 1), CODE.hash(), List.of());
    return new Request.Publish(
        build, 0, List.of(entry, TRAITS.entry(build, "")), List.of(CODE, TRAITS.chunk()));
  }

  private void send(SimCluster cluster, Request request) {
    for (SimService to : cluster.services()) {
      to.service.handle(request, new SimReply((answer, none) -> answers.add(answer)));
    }
  }
}
