package fleetwarm.node.sim;

import static fleetwarm.node.sim.SimCanary.BUILD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.serve.Budgets;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Request;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What instances go on asking of a seeded build must cost its nodes little. */
class RolloutWorkTest {
  private static final Budgets SMALL_SLICES =
      new Budgets(2_000, 1 << 20, 1 << 20, 1 << 20, 1 << 20, 1_024, 1_024);
  private static final int ROUTINES = 200;

  private SimCluster cluster;
  private SimNode node;

  @BeforeEach
  void seed(@TempDir Path folder) {
    cluster = new SimCluster(SMALL_SLICES, folder);
    node = cluster.nodes.get(0);
    List<Entry> entries = new ArrayList<>();
    List<Chunk> chunks = new ArrayList<>();
    for (int i = 0; i < 2 * ROUTINES; i++) {
      Chunk code = Chunk.of(("code " + i).getBytes(UTF_8));
      chunks.add(code);
      entries.add(
          Entry.of(new Label(BUILD, "r" + i / 2, "a", i < 2 ? 2 : 1, 1), code.hash(), List.of()));
    }
    tellAll(new Request.Publish(BUILD, 0, entries, chunks));
    cluster.runFor(30_000);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void reports_moveFewVariants_leaveThePack() {
    List<String> stored = files();
    reject(firstVariants(), 2);
    assertThat(files()).isNotEmpty().isEqualTo(stored);
  }

  @Test
  void download_movesToANodeThatPlannedWithOtherReports_goesOnWhereItStopped() {
    List<Request.Outcome> outcomes = List.of(new Request.Outcome(firstVariants().get("r0"), false));
    cluster.serviceOf(node).service.handle(new Request.Report(BUILD, "a", outcomes), ignored());
    cluster.runFor(10_000);
    Chunk code = Chunk.of(new byte[1]);
    Entry late = Entry.of(new Label(BUILD, "late", "a", 2, 1), code.hash(), List.of());
    tellAll(new Request.Publish(BUILD, 0, List.of(late), List.of(code)));
    cluster.runFor(150_000);

    SimReader reader = new SimReader(cluster, node);
    reader.segmentsLeft = 6;
    cluster.runUntil(() -> reader.segmentsLeft < 0);
    assertThat(reader.firstVariants).containsKeys("late", "r0");
    reader.node = cluster.nodes.get(1);
    reader.resume();
    cluster.runUntil(() -> reader.hasWholePack);

    assertThat(reader.firstVariants).hasSize(ROUTINES + 1);
    assertThat(reader.repeats).isZero();
  }

  @Test
  void reports_moveManyVariants_bringANewPack() {
    Map<String, Long> before = firstVariants();
    reject(before, ROUTINES / 10);
    assertThat(firstVariants()).doesNotContainEntry("r0", before.get("r0"));
  }

  /** Two rounds a second are for the heartbeats, and a little more tells of the build's use. */
  @Test
  void longPolls_comeAllTheTime_shareTheRoundsOfTheHeartbeats() {
    SimReader reader = new SimReader(cluster, node);
    cluster.runUntil(() -> reader.hasWholePack);
    Cursor end = reader.leave();
    Request poll = new Request.Follow(BUILD, "a", end, Heartbeat.LONGEST_WAIT_MS);
    for (int ms = 0; ms < Heartbeat.LONGEST_WAIT_MS; ms += 100) {
      askForEver(poll);
      cluster.runFor(100);
    }
    long before = cluster.network.requests;
    int seconds = 30;
    cluster.runFor(1_000L * seconds);

    int links = cluster.nodes.size() * (cluster.nodes.size() - 1);
    assertThat(cluster.network.requests - before).isLessThanOrEqualTo(3L * seconds * links);
  }

  private void askForEver(Request poll) {
    SimReply again = new SimReply((answer, none) -> node.after(2, () -> askForEver(poll)));
    cluster.serviceOf(node).service.handle(poll, again);
  }

  private void reject(Map<String, Long> variants, int routines) {
    List<Request.Outcome> outcomes = new ArrayList<>();
    for (int i = 0; i < routines; i++) {
      outcomes.add(new Request.Outcome(variants.get("r" + i), /* installed= */ false));
    }
    tellAll(new Request.Report(BUILD, "a", outcomes));
    cluster.runFor(30_000);
  }

  private void tellAll(Request request) {
    cluster.services().forEach(each -> each.service.handle(request, ignored()));
  }

  private static SimReply ignored() {
    return new SimReply((answer, none) -> {});
  }

  private List<String> files() {
    return List.of(SimService.folderOf(cluster.folder, node).resolve("packs").toFile().list());
  }

  private Map<String, Long> firstVariants() {
    SimReader reader = new SimReader(cluster, node);
    cluster.runUntil(() -> reader.hasWholePack);
    var unused = reader.leave();
    return reader.firstVariants;
  }
}
