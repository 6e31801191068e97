package fleetwarm.node.sim;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.replica.Members;
import fleetwarm.node.replica.View;
import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first node has missed a publish of each of many builds, and is 80 ms from the others. */
class PullingTest {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final List<Hash> BUILDS =
      IntStream.range(0, 50).mapToObj(build -> Hash.of(new byte[build])).toList();

  private final World world = new World(1, Bug.NONE, line -> {});
  private final List<SimNode> nodes = new ArrayList<>();
  private final SimNetwork network = new SimNetwork(world, nodes);

  @BeforeEach
  void saveWithoutTheFirst() {
    for (int i = 0; i < NAMES.size(); i++) {
      nodes.add(new SimNode(world, new Members(NAMES, i), network, node -> {}));
    }
    nodes.forEach(SimNode::start);
    nodes.get(0).delayMs = 40;
    world.runFor(5_000);
    Chunk code = Chunk.of(new byte[1]);
    for (Hash build : BUILDS) {
      Entry entry = Entry.of(new Label(build, "r", "", 1, 1), code.hash(), List.of());
      Request.Publish publish = new Request.Publish(build, 0, List.of(entry), List.of(code));
      nodes.subList(1, nodes.size()).forEach(node -> node.replica.publish(publish, answer -> {}));
    }
  }

  @Test
  void reads_ofAllThoseBuilds_shareTheirRoundTrips() {
    List<View> views = new ArrayList<>();
    BUILDS.forEach(build -> nodes.get(0).replica.completeView(build, views::add, refusal -> {}));

    world.runFor(700);

    assertThat(views).hasSameSizeAs(BUILDS).allMatch(View::isComplete);
    assertThat(BUILDS).allMatch(this::isAtTheFirst);
  }

  @Test
  void pull_fromAnEarlierRelease_asksOnlyWhatThatKnows() {
    network.answersAsReleased = true;

    world.runFor(20_000);

    assertThat(BUILDS).allMatch(this::isAtTheFirst);
  }

  @Test
  void pull_ofABuildsFirstPublish_neverHasItsCodeWithoutItsTraits() {
    Hash build = Hash.of(new byte[] {9});
    Note traits = new Note(Note.Kind.TRAITS, "code\tpay", 1);
    Chunk code = Chunk.of(new byte[1]);
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < 3_000; i++) {
      entries.add(Entry.of(new Label(build, "r" + i, "", 1, 1), code.hash(), List.of()));
    }
    entries.add(traits.entry(build, ""));
    Request.Publish publish = new Request.Publish(build, 0, entries, List.of(code, traits.chunk()));
    nodes.get(1).replica.publish(publish, answer -> {});

    Store store = nodes.get(0).store;
    for (int ms = 0; ms < 10_000; ms++) {
      world.runFor(1);
      Holding copied = store.build(build);
      assertThat(
              copied.entries() == 0 || store.hasEntry(copied.id(), traits.entry(build, "").name()))
          .isTrue();
    }
    assertThat(store.build(build).entries()).isEqualTo(entries.size());
  }

  private boolean isAtTheFirst(Hash build) {
    return nodes.get(0).store.shelf().build(build).entries() == 1;
  }
}
