package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.FakeNode.Fault;
import fleetwarm.client.Publication.State;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Run;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Success only for what a majority has. */
class SaveTest extends Fixture {
  @Test
  void save_publishWasPastALimit_saysSo() throws Exception {
    CacheClient client = client(cluster(1));
    client.publish("a", 1, new byte[Limits.CHUNK_BYTES + 1], PARTS);

    assertThat(client.save(PATIENCE_MS)).contains("1 publishes were refused", "past the limit");
  }

  @Test
  void save_closeAbandonsThePublishMeanwhile_saysSo() throws Exception {
    List<FakeNode> nodes = majorityDown();
    CacheClient client = client(nodes);
    eventually(() -> recorder.booted);
    Publication publication = client.publish("a", 1, bytes("1"), PARTS);
    FutureTask<String> saving = new FutureTask<>(() -> client.save(PATIENCE_MS));
    Threads.start("saver", saving);
    eventually(() -> !nodes.get(0).requests(Request.Publish.class).isEmpty());

    client.close();

    assertThat(publication.state()).isEqualTo(State.ABANDONED);
    assertThat(saving.get()).contains("1 publishes were abandoned");
  }

  @Test
  void save_reliedOnEntryIsOnOneNode_passesOnlyOnceAMajorityHasIt() throws Exception {
    List<FakeNode> nodes = majorityDown();
    for (int variant = 0; variant < 3; variant++) {
      store(nodes.get(0), BUILD, "a", "other " + variant, true);
    }
    Entry entry = store(nodes.get(0), BUILD, "a", "1", true);
    CacheClient client = client(nodes);
    eventually(() -> recorder.booted);
    client.relyOn("a", entry.variant());
    assertThat(client.save(300)).contains("1 received entries");

    nodes.get(1).fault = Fault.NONE;
    assertThat(client.save(PATIENCE_MS)).isEmpty();
    assertThat(nodes.get(1).requests(Request.Publish.class))
        .isNotEmpty()
        .allSatisfy(publish -> assertThat(publish.entries()).containsExactly(entry));
    assertThat(nodes.get(1).holds("a")).isTrue();
    assertThat(client.confirmed()).isOne();
  }

  @Test
  void save_reliedOnEntryIsLost_passesOnceALaterPublishOfItsRoutineIsSaved() throws Exception {
    CacheClient client = client(cluster(1));
    eventually(() -> recorder.booted);
    Publication earlier = client.publish("a", 1, bytes("1"), PARTS);
    client.relyOn("a", 42);
    assertThat(earlier.await(PATIENCE_MS)).isEqualTo(State.SAVED);
    assertThat(client.save(300)).contains("1 received entries");

    client.publish("a", 1, bytes("2"), PARTS);

    assertThat(client.save(PATIENCE_MS)).isEmpty();
  }

  @Test
  void reportRun_reliedOnEntryIsOnANodeThatIsDown_storesNoFinalNoteUntilItIsBack()
      throws Exception {
    List<FakeNode> nodes = cluster(3);
    Entry entry = store(nodes.get(0), BUILD, "a", "1", true);
    nodes.get(0).fault = Fault.HANGS_UP;
    var config = new CacheClient.Config(addresses(nodes), key, BUILD, "", "v1");
    CacheClient client = closing(CacheClient.start(config, recorder));
    client.relyOn("a", entry.variant());
    client.reportRun(Run.State.SEEDED, "a test");
    eventually(() -> nodes.get(1).holds(Note.Kind.NAME.routine()));
    assertThat(nodes.get(1).holds(Note.Kind.SEEDED.routine())).isFalse();

    nodes.get(0).fault = Fault.NONE;
    eventually(() -> nodes.get(1).holds(Note.Kind.SEEDED.routine()));
    assertThat(nodes).filteredOn(node -> node.holds("a")).hasSizeGreaterThan(1);
  }

  private List<FakeNode> majorityDown() throws Exception {
    List<FakeNode> nodes = cluster(3);
    nodes.get(1).fault = Fault.HANGS_UP;
    nodes.get(2).fault = Fault.HANGS_UP;
    return nodes;
  }
}
