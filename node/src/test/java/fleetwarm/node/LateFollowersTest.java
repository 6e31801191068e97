package fleetwarm.node;

import static fleetwarm.node.TestInstance.BUILD;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Publication;
import fleetwarm.client.Receiver;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.replica.Bookmark;
import fleetwarm.node.replica.Position;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.SegmentReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new entry must not wait behind the rest of its build. */
class LateFollowersTest {
  private static final int LARGE_ENTRIES = 80;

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
  void poll_atANodeThatWasReplacedSince_bringsWhatIsNewAndLittleElse() throws Exception {
    cluster.stop(1);
    TestInstance.seed(cluster, "r", 4_000);
    LocalCluster.await("both logs at their ends", () -> hasAll(0) && hasAll(2) && hasAll(0));
    Cursor cursor = poll(0, new Cursor(0, new byte[] {0}), new ArrayList<>());
    TestInstance.seed(cluster, "missed", 1);

    cluster.wipe(1);
    cluster.start(1);
    cluster.awaitReady(1);
    List<String> routines = new ArrayList<>();
    poll(1, cursor, routines);

    assertThat(routines.size()).isLessThan(2_000);
    assertThat(routines).contains("missed0");
  }

  @Test
  void poll_atANodeThatTookPublishesAndHasLaggedSince_bringsWhatIsNewAndLittleElse()
      throws Exception {
    TestInstance.seed(cluster, "early", 1);
    LocalCluster.await("every log at its end", () -> hasAll(0) && hasAll(1) && hasAll(2));
    Cursor cursor = poll(0, new Cursor(0, new byte[] {0}), new ArrayList<>());
    List<Address> others = List.of(cluster.address(0), cluster.address(2));
    try (TestInstance seeder = new TestInstance(others, cluster.key, BUILD, "")) {
      seeder.save("r", 4_000);
    }
    LocalCluster.await("both logs at their ends", () -> hasAll(0) && hasAll(2) && hasAll(0));
    Cursor later = poll(0, cursor, new ArrayList<>());
    TestInstance.seed(cluster, "missed", 1);
    List<String> routines = new ArrayList<>();
    poll(1, withFirstPositionAt(1, cursor, later), routines);

    assertThat(routines.size()).isLessThan(2_000);
    assertThat(routines).contains("missed0");
  }

  @Test
  void sideFeed_atANodeThatHasJustPulledTheBuild_doesNotBringItAgain() throws Exception {
    cluster.wipe(1);
    saveLargeEntries();
    cluster.start(1);
    cluster.awaitReady(1);
    Request poll = new Request.Follow(BUILD, "", Cursor.lookingBack(0, 60_000), 0);

    assertThat(Wire.ask(cluster.address(1), cluster.key, poll))
        .isInstanceOfSatisfying(
            Answer.Refused.class, refused -> assertThat(refused.message()).contains("lagged"));
  }

  @Test
  void sideFeed_begunAfterEachNodeHasLaggedInARollingRestart_bringsOnlyWhatIsNew()
      throws Exception {
    for (int member = 0; member < 3; member++) {
      cluster.stop(member);
      saveLargeEntries("missed by " + member + " ", 8, member);
      cluster.startAll();
    }
    for (int member = 0; member < 3; member++) {
      poll(member, new Cursor(0, new byte[] {0}), new ArrayList<>());
    }
    long sinceNs = System.nanoTime();
    TestInstance.seed(cluster, "late", 1);

    for (Address node : cluster.addresses()) {
      List<String> routines = new ArrayList<>();
      LocalCluster.await(
          "the side feed of " + node,
          () -> {
            int agoMs = (int) ((System.nanoTime() - sinceNs) / 1_000_000);
            SegmentReader reader = new SegmentReader(BUILD);
            Wire.ask(
                node,
                cluster.key,
                new Request.Follow(BUILD, "", Cursor.lookingBack(0, agoMs), 0),
                segment -> reader.read(segment).forEach(entry -> routines.add(entry.routine())));
            return !routines.isEmpty();
          });
      assertThat(routines).containsExactly("late0");
    }
  }

  /** As if the peers had not heard from the member between the two. */
  private static Cursor withFirstPositionAt(int member, Cursor first, Cursor later) {
    List<Position> positions = new ArrayList<>(Bookmark.decode(later.position()).positions());
    positions.set(member, Bookmark.decode(first.position()).positions().get(member));
    ByteWriter out = new ByteWriter().unsigned(positions.size());
    positions.forEach(position -> out.unsigned(position.run()).unsigned(position.sequence()));
    return new Cursor(later.chain(), out.toByteArray());
  }

  @Test
  void follow_whileALargePackIsBeingRead_bringsANewEntryBeforeItsEnd() throws Exception {
    saveLargeEntries();
    List<String> routines = new CopyOnWriteArrayList<>();
    Receiver slow =
        entries -> {
          entries.forEach(entry -> routines.add(entry.routine()));
          LockSupport.parkNanos(routines.contains("late0") ? 0 : 300_000_000);
        };
    CacheClient.Config config = new CacheClient.Config(cluster.addresses(), cluster.key, BUILD, "");

    try (CacheClient follower = CacheClient.start(config, slow);
        CacheClient publisher = CacheClient.startWithoutReceiving(config)) {
      LocalCluster.await("the start of the pack", () -> !routines.isEmpty());
      save(publisher, "late0", new byte[1]);
      LocalCluster.await("every entry", () -> routines.size() > LARGE_ENTRIES);
      assertThat(follower.counters().malformed()).isZero();
    }

    assertThat(routines).doesNotHaveDuplicates().hasSize(LARGE_ENTRIES + 1);
    assertThat(routines.indexOf("late0")).isBetween(0, LARGE_ENTRIES - 1);
  }

  private void saveLargeEntries() throws InterruptedException {
    saveLargeEntries("r", LARGE_ENTRIES, 1);
  }

  private void saveLargeEntries(String prefix, int count, long seed) throws InterruptedException {
    Random random = new Random(seed);
    try (CacheClient seeder =
        CacheClient.startWithoutReceiving(
            new CacheClient.Config(cluster.addresses(), cluster.key, BUILD, ""))) {
      for (int i = 0; i < count; i++) {
        byte[] code = new byte[400_000];
        random.nextBytes(code);
        save(seeder, prefix + i, code);
      }
    }
  }

  private static void save(CacheClient client, String routine, byte[] code)
      throws InterruptedException {
    assertThat(client.publish(routine, 1, code, List.of()).await(30_000))
        .isEqualTo(Publication.State.SAVED);
  }

  /** A fetch has the node read its peer's log to the end. */
  private boolean hasAll(int member) throws IOException {
    Request fetch = new Request.FetchName(BUILD, BUILD);
    return Wire.ask(cluster.address(member), cluster.key, fetch) instanceof Answer.Found;
  }

  /** Asks until the node answers, and returns a cursor whose chain no node knows. */
  private Cursor poll(int member, Cursor cursor, List<String> routines) throws Exception {
    Request poll = new Request.Follow(BUILD, "", cursor, 0);
    SegmentReader reader = new SegmentReader(BUILD);
    List<Received> entries = new ArrayList<>();
    Answer[] answer = new Answer[1];
    LocalCluster.await(
        "an answer",
        () -> {
          answer[0] =
              Wire.ask(
                  cluster.address(member),
                  cluster.key,
                  poll,
                  segment -> entries.addAll(reader.read(segment)));
          return answer[0] instanceof Answer.Segments;
        });
    entries.forEach(entry -> routines.add(entry.routine()));
    return new Cursor(1, ((Answer.Segments) answer[0]).position());
  }
}
