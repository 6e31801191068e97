package fleetwarm.node.cli;

import static fleetwarm.node.TestInstance.BUILD;
import static fleetwarm.node.TestInstance.OTHER_BUILD;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonParser;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Receiver;
import fleetwarm.node.LocalCluster;
import fleetwarm.node.Wire;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import fleetwarm.protocol.Traits;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator and a cold instance learn of who is warm, and why not. */
class WarmthTest {
  private static final int PATIENCE_MS = 30_000;
  private static final Hash UNSEEDED = Hash.of(new byte[] {77});

  @TempDir Path folder;
  private LocalCluster cluster;
  private final List<CacheClient> clients = new ArrayList<>();
  private final BlockingQueue<String> differences = new LinkedBlockingQueue<>();

  @BeforeEach
  void create() throws Exception {
    cluster = new LocalCluster(folder, 3);
    cluster.key.create(folder.resolve("key"));
    cluster.startAll();
  }

  @AfterEach
  void stop() throws Exception {
    clients.forEach(CacheClient::close);
    cluster.close();
  }

  @Test
  void status_instancesInSeveralStates_countsEachOnceWhileItRuns() throws Exception {
    seed(BUILD, "v1", "");
    start(BUILD, "").reportWarm();
    start(BUILD, "").reportSeeded(0.99);
    CacheClient ending = start(BUILD, "");
    ending.reportWarm();
    start(BUILD, "").reportCold("waiting for classes");
    start(BUILD, "").reportCold("waiting for classes");
    start(BUILD, "").reportCold("100%s\n\u001b[2J");
    String title = "%.16s (v1): ".formatted(BUILD);
    String reasons = "      2  waiting for classes\n      1  100%s  [2J\n";
    awaitStatus(title + "3 of 6 instances are warm\n" + reasons);

    ending.close();
    cluster.stop(0);
    awaitStatus(title + "2 of 5 instances are warm\n" + reasons);
    // Any one status may miss an instance that is moving to another node.
    String counts =
        "\"instances\":5,\"warm\":2,\"cold\":[{\"reason\":\"waiting for classes\",\"instances\":2}";
    LocalCluster.await(
        counts, () -> JsonParser.parseString(status("--json")).toString().contains(counts));
  }

  @Test
  void status_instanceHasPolledAtEveryNode_countsItOnceInItsLastState() throws Exception {
    seed(BUILD, "v1", "");
    Sealer instance = new Sealer(cluster.key);
    try (Socket first = pollAt(0, instance, "starting")) {
      awaitStatus("0 of 1 instances are warm\n      1  starting\n");
      try (Socket second = pollAt(1, instance, Census.WARM);
          Socket third = pollAt(2, instance, Census.WARM)) {
        for (Socket each : List.of(first, second, third)) {
          assertThat(each.getInputStream().read()).isEqualTo('H');
        }
        awaitStatus("1 of 1 instances are warm\n");
        for (int member = 0; member < 3; member++) {
          Answer own = Wire.ask(cluster.address(member), cluster.key, new Request.TakeCensus());
          assertThat(((Census) own).groups()).as("node %s still lists it", member).hasSize(1);
        }
      }
    }
  }

  /** The node lists the instance for as long as the connection is open. */
  private Socket pollAt(int member, Sealer instance, String state) throws IOException {
    Request poll = new Request.Follow(BUILD, "", Cursor.START, 0, state);
    byte[] body = new Outgoing(instance, 0, poll).body();
    Socket socket = Wire.connect(cluster.address(member));
    String head = Wire.head(Request.PATH, body.length).replace("close", "keep-alive");
    socket.getOutputStream().write(head.getBytes(ISO_8859_1));
    socket.getOutputStream().write(body);
    return socket;
  }

  @Test
  void unseeded_readerWithAnotherHeap_learnsThatAndSoDoesStatus() throws Exception {
    seed(BUILD, "pay-1", "code\tpay\nheap\t2048 MB\nagent\tx\n");
    seed(OTHER_BUILD, "search-1", "code\tsearch\nheap\t2560 MB\n");
    cluster.stop(0, 1, 2);
    cluster.startAll();
    start(UNSEEDED, "code\tpay\nheap\t2560 MB\n");

    assertThat(differences.poll(PATIENCE_MS, TimeUnit.MILLISECONDS))
        .isEqualTo(
            "the nearest seeded build, 'pay-1' (%.16s), differs: heap is 2560 MB here and 2048 MB"
                    .formatted(BUILD)
                + " there; agent is absent here and x there");
    awaitStatus(
        "%.16s: 0 of 1 instances are warm\n".formatted(UNSEEDED)
            + "      1  no entries; differs in heap, agent from 'pay-1'\n");
    assertThat(status()).containsPattern(BUILD + " +0 +1 ");
  }

  @Test
  void unseeded_namedAfterALongImage_statusStillSaysWhatDiffers() throws Exception {
    String name = "registry.example.com/a-team-with-a-long-name/pay:1.4.0-42";
    seed(BUILD, name, "code\tpay\nheap\t2048 MB\n");
    clients.add(
        CacheClient.start(
            config(UNSEEDED, cluster.key.forReaders(), name, "code\tpay\nheap\t2560 MB\n"),
            entries -> {}));

    awaitStatus(" in heap");
  }

  @Test
  void unseeded_onlyBuildWasRetired_saysThatNoneIsSeeded() throws Exception {
    seed(BUILD, "pay-1", "code\tpay\n");
    assertThat(run("retire", "pay-1").status()).isZero();
    LocalCluster.await("no entries", () -> !status("--json").contains("\"entries\": 1"));
    start(UNSEEDED, "code\tpay\n");

    assertThat(differences.poll(PATIENCE_MS, TimeUnit.MILLISECONDS))
        .isEqualTo("no other build is seeded");
  }

  /** Returns once every node has it, since each answers from its own store. */
  private void seed(Hash build, String name, String traits) throws Exception {
    try (CacheClient seeder =
        CacheClient.startWithoutReceiving(config(build, cluster.key, name, traits))) {
      seeder.publish("r", 1, new byte[1], List.of());
      assertThat(seeder.save(PATIENCE_MS)).isEmpty();
    }
    LocalCluster.await("all nodes", () -> status("--json").split('"' + name + '"').length == 5);
  }

  private CacheClient start(Hash build, String traits) {
    Receiver receiver =
        new Receiver() {
          @Override
          public void received(List<Received> entries) {}

          @Override
          public void unseeded(String difference) {
            differences.add(difference);
          }
        };
    clients.add(CacheClient.start(config(build, cluster.key.forReaders(), "", traits), receiver));
    return clients.get(clients.size() - 1);
  }

  private CacheClient.Config config(Hash build, FleetKey key, String name, String traits) {
    return new CacheClient.Config(cluster.addresses(), key, build, "", name, Traits.parse(traits));
  }

  private void awaitStatus(String text) throws Exception {
    LocalCluster.await(text, () -> status().contains(text));
  }

  private String status(String... options) {
    List<String> words = new ArrayList<>(List.of("status"));
    words.addAll(List.of(options));
    return run(words.toArray(String[]::new)).out();
  }

  private CommandsTest.Result run(String... words) {
    List<String> line = new ArrayList<>(List.of(words));
    line.add("--cache=" + String.join(",", cluster.names));
    line.add("--key-file=" + folder.resolve("key"));
    return CommandsTest.run(line.toArray(String[]::new));
  }
}
