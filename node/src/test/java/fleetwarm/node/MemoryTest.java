package fleetwarm.node;

import static fleetwarm.node.TestInstance.BUILD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.client.CacheClient;
import fleetwarm.client.Publication;
import fleetwarm.protocol.Request;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes, whose memory is far less than what they store. */
class MemoryTest {
  private static final int ROUTINES = 20_000;

  @TempDir Path folder;

  @Test
  void boot_packsLargerThanTheHeap_bringEveryRoutineHottestFirst() throws Exception {
    List<String> hottestFirst =
        IntStream.range(0, ROUTINES).mapToObj(i -> "r" + (ROUTINES - 1 - i)).toList();
    try (NodeProcess node = new NodeProcess(folder, "-Xmx128m", "-XX:MaxDirectMemorySize=32m")) {
      save(node, ROUTINES, 4_000);
      for (String cohort : List.of("a", "b")) {
        var routines = new ConcurrentLinkedQueue<String>();
        CacheClient client =
            CacheClient.start(
                config(node, cohort), batch -> batch.forEach(one -> routines.add(one.routine())));
        try (client) {
          LocalCluster.await("every routine", () -> routines.size() >= ROUTINES);
        }
        assertThat(List.copyOf(routines).equals(hottestFirst)).as("hottest first").isTrue();
      }
      assertThat(Wire.get(node.address, "/ready")).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void node_outOfDirectMemory_stopsAndSaysSo() throws Exception {
    try (NodeProcess node = new NodeProcess(folder, "-XX:MaxDirectMemorySize=6m")) {
      save(node, 1, 1);
      try (TestInstance publisher = new TestInstance(List.of(node.address), node.key, BUILD, "")) {
        for (int i = 0; i < 7; i++) {
          publisher.publish("large", 1, String.valueOf(i).repeat(1_100_000)).await(5_000);
        }
      }
      Request fetch = new Request.FetchRoutine(BUILD, "large", "", 7);
      assertThatThrownBy(() -> Wire.ask(node.address, node.key, fetch));
      assertThat(node.process.waitFor(30, TimeUnit.SECONDS)).isTrue();
      assertThat(node.process.exitValue()).isOne();
      assertThat(node.log()).containsPattern("\\d\\dT\\d\\d:\\S+ ERROR .*stopping: .*direct");
    }
  }

  private static CacheClient.Config config(NodeProcess node, String cohort) {
    return new CacheClient.Config(List.of(node.address), node.key, BUILD, cohort);
  }

  /** The code does not compress. */
  private static void save(NodeProcess node, int routines, int codeBytes) throws Exception {
    Random random = new Random(1);
    try (CacheClient canary = CacheClient.startWithoutReceiving(config(node, ""))) {
      List<Publication> batch = new ArrayList<>();
      for (int i = 0; i < routines; i++) {
        byte[] code = new byte[codeBytes];
        random.nextBytes(code);
        batch.add(canary.publish("r" + i, i, code, List.of()));
        if (batch.size() == 1_000 || i == routines - 1) {
          for (Publication publication : batch) {
            assertThat(publication.await(60_000)).isEqualTo(Publication.State.SAVED);
          }
          batch.clear();
        }
      }
    }
  }
}
