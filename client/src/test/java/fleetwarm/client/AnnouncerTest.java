package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Run;
import fleetwarm.protocol.Run.State;
import fleetwarm.protocol.Traits;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnnouncerTest extends Fixture {
  private static final Run BEGUN = new Run("main", "", 1, "", "", State.WAITING, "a test");

  @Test
  void reportRun_feedHasNotToldOfALaterTwin_finalNoteSpeaksForItToo() throws Exception {
    FakeNode node = cluster(1).get(0);
    CacheClient seeder = seederOn(node);
    BuildNotes notes = new BuildNotes(List.of(BEGUN.inTurn(7).note()));
    node.builds = List.of(new NodeStatus.Build(BUILD, 0, 0, 0, 0, 0, notes));

    seeder.reportRun(State.SEEDED, "a test");

    assertThat(seeder.save(PATIENCE_MS)).isEmpty();
    assertThat(node.requests(Request.Publish.class))
        .flatMap(Request.Publish::entries)
        .filteredOn(entry -> entry.code().equals(finalNote()))
        .extracting(entry -> entry.label().hotness())
        .containsOnly(7L);
  }

  @Test
  void reportRun_aPublishWasRefused_sendsNoFinalNote() throws Exception {
    FakeNode node = cluster(1).get(0);
    CacheClient seeder = seederOn(node);
    seeder.publish("a", 1, new byte[Limits.CHUNK_BYTES + 1], List.of());

    seeder.reportRun(State.SEEDED, "a test");

    assertThat(seeder.save(PATIENCE_MS)).contains("refused").doesNotContain("notes");
    assertThat(node.requests(Request.Publish.class))
        .flatMap(Request.Publish::entries)
        .noneMatch(entry -> entry.code().equals(finalNote()));
  }

  private CacheClient seederOn(FakeNode node) throws Exception {
    var config =
        new CacheClient.Config(List.of(node.address()), key, BUILD, "", "main", Traits.NONE, BEGUN);
    CacheClient seeder = closing(CacheClient.start(config, recorder));
    assertThat(seeder.save(PATIENCE_MS)).isEmpty();
    return seeder;
  }

  private static Hash finalNote() {
    return BEGUN.with(State.SEEDED, "a test").note().chunk().hash();
  }
}
