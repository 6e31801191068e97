package fleetwarm.node;

import static fleetwarm.node.TestInstance.BUILD;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.client.Address;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.PartChunk;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BadRequestTest {
  private static final Chunk CODE = Chunk.of(new byte[] {(byte) 0xFF});
  private static final Label LABEL = new Label(BUILD, "r", "", 1, 1);
  private static final Entry ENTRY = Entry.of(LABEL, CODE.hash(), List.of());
  private static final Request PUBLISH =
      new Request.Publish(BUILD, 0, List.of(ENTRY), List.of(CODE));

  private LocalCluster cluster;
  private Address node;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new LocalCluster(folder, 1).startAll();
    node = cluster.address(0);
  }

  @AfterEach
  void nodeStillServes() throws Exception {
    try {
      assertThat(TestInstance.seed(cluster, "afterwards", 1)).hasSize(1);
      assertThat(cluster.log).containsExactly("state: ready");
    } finally {
      cluster.close();
    }
  }

  @Test
  void publish_wrongKey_storesNothing() throws IOException {
    byte[] frame = new Outgoing(new Sealer(FleetKey.generate()), 0, PUBLISH).body();
    assertThat(Wire.post(node, Request.PATH, frame))
        .startsWith("HTTP/1.1 401")
        .contains("another fleet key");
    assertThat(Wire.get(node, "/metrics"))
        .contains("fleetwarm_node_entries 0.0\n", "fleetwarm_node_bad_requests_total 1.0\n");
  }

  @Test
  void request_otherFormatVersion_isRefusedByName() throws IOException {
    byte[] frame = new Outgoing(new Sealer(cluster.key), 0, PUBLISH).body();
    frame[Sealer.LENGTH_BYTES]++;
    assertThat(Wire.post(node, Request.PATH, frame))
        .startsWith("HTTP/1.1 401")
        .contains("format version");
  }

  @Test
  void request_ofAClientAtThePeersPath_doesNotOpen() throws IOException {
    byte[] frame = new Outgoing(new Sealer(cluster.key), 0, PUBLISH).body();
    assertThat(Wire.post(node, "/peer", frame)).startsWith("HTTP/1.1 401");
  }

  @Test
  void request_sealedGarbage_neverHarmsTheNode() throws IOException {
    Sealer sealer = new Sealer(cluster.key);
    Random random = new Random(1);
    for (int i = 0; i < 400; i++) {
      byte[] plain = new byte[random.nextInt(80)];
      for (int at = 0; at < plain.length; at++) {
        plain[at] = (byte) (random.nextBoolean() ? random.nextInt(5) : random.nextInt());
      }
      boolean toPeer = random.nextBoolean();
      byte[] frame = sealer.seal(0, new byte[] {(byte) (toPeer ? 6 : 1)}, plain);
      assertThat(Wire.post(node, toPeer ? "/peer" : Request.PATH, frame))
          .containsPattern("^HTTP/1.1 [24]00");
    }
  }

  @Test
  void publish_partThatIsNone_isInvalid() throws IOException {
    Entry entry = Entry.of(LABEL, CODE.hash(), List.of(CODE.hash()));
    assertInvalid(new Request.Publish(BUILD, 0, List.of(entry), List.of(CODE)));
  }

  @Test
  void publish_storedPartsPastTheLimit_isInvalid() throws IOException {
    List<Hash> parts = new ArrayList<>();
    for (int i = 0; i < 17; i++) {
      Chunk part = Chunk.of(PartChunk.encode(Collections.nCopies(1_000, new byte[2_000 + i])));
      parts.add(part.hash());
      Entry entry = Entry.of(LABEL, CODE.hash(), Collections.nCopies(17, part.hash()));
      Request publish = new Request.Publish(BUILD, 0, List.of(entry), List.of(CODE, part));
      assertThat(((Answer.Published) Wire.ask(node, cluster.key, publish)).missing()).isEmpty();
    }

    Entry all = Entry.of(LABEL, CODE.hash(), parts);
    assertInvalid(new Request.Publish(BUILD, 0, List.of(all), List.of()));
  }

  @Test
  void publish_chunkNotSent_acknowledgesAndStoresNoEntry() throws IOException {
    Answer answer =
        Wire.ask(node, cluster.key, new Request.Publish(BUILD, 0, List.of(ENTRY), List.of()));
    assertThat(((Answer.Published) answer).missing()).containsExactly(CODE.hash());
    Answer found = Wire.ask(node, cluster.key, new Request.FetchName(BUILD, ENTRY.name()));
    assertThat(((Answer.Found) found).entries()).isEmpty();
  }

  @Test
  void follow_garbledPosition_isInvalid() throws IOException {
    assertInvalid(new Request.Follow(BUILD, "", new Cursor(1, new byte[] {9, 1}), 0));
  }

  @Test
  void request_announcedTooLarge_isRefusedBeforeItsBody() throws IOException {
    assertThat(Wire.send(node, Wire.head(Request.PATH, Limits.FRAME_BYTES + 1L)))
        .startsWith("HTTP/1.1 413");
    assertThat(Wire.send(node, Wire.head(Request.PATH, 1L << 50))).startsWith("HTTP/1.1 413");
  }

  @Test
  void request_notProperHttp_isRefused() throws IOException {
    assertThat(Wire.send(node, "\u0001\u0002 garbage\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(Wire.send(node, Wire.head(Request.PATH, -1))).startsWith("HTTP/1.1 400");
    assertThat(Wire.send(node, "GET /live HTTP/1.1\r\nX: " + "x".repeat(9_000)))
        .startsWith("HTTP/1.1 400");
    assertThat(Wire.send(node, "POST /cache HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"))
        .startsWith("HTTP/1.1 411");
    assertThat(Wire.get(node, "/elsewhere")).startsWith("HTTP/1.1 404");
  }

  @Test
  void request_atTheLimitsOfItsHead_isTreatedAsDocumented() throws IOException {
    assertThat(Wire.send(node, "POST /cache HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 411");
    assertThat(Wire.get(node, "/live?" + "x".repeat(4_000))).startsWith("HTTP/1.1 200");
    assertThat(Wire.get(node, "/live?" + "x".repeat(4_100))).startsWith("HTTP/1.1 400");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Connection: close\r\n", "Transfer-Encoding: chunked\r\n\r\n0\r\n"})
  void requests_hundredsPipelined_getOneAnswerAndLogNoError(String header) throws IOException {
    String answers = Wire.send(node, ("GET /live HTTP/1.1\r\n" + header + "\r\n").repeat(300));
    assertThat(answers).containsOnlyOnce("HTTP/1.1 ");
  }

  @Test
  void request_trickling_isCutOff() throws IOException {
    byte[] request = (Wire.head(Request.PATH, 200) + "x".repeat(200)).getBytes(ISO_8859_1);
    try (Socket socket = Wire.connect(node)) {
      assertThatThrownBy(
              () -> {
                for (byte next : request) {
                  socket.getOutputStream().write(next);
                  Thread.sleep(40);
                }
              })
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void requests_manyLargeOnesUnfinished_areRefusedWhileSmallOnesAreServed() throws Exception {
    List<Socket> hogs = new ArrayList<>();
    try {
      while (!Wire.post(node, Request.PATH, new byte[300_000]).startsWith("HTTP/1.1 503")) {
        // One that the node has refused, or cut off for its slowness, holds nothing.
        hogs.removeIf(BadRequestTest::closeIfEnded);
        assertThat(hogs).hasSizeLessThan(10);
        Socket hog = Wire.connect(node);
        hogs.add(hog);
        hog.getOutputStream()
            .write(Wire.head(Request.PATH, Limits.FRAME_BYTES).getBytes(ISO_8859_1));
        try {
          hog.getOutputStream().write(new byte[Limits.FRAME_BYTES - 1]);
        } catch (SocketException refused) {
          // The others had filled the room, and the node has not waited for the rest.
        }
      }
      assertThat(Wire.ask(node, cluster.key, PUBLISH)).isInstanceOf(Answer.Published.class);
    } finally {
      for (Socket hog : hogs) {
        hog.close();
      }
    }
    LocalCluster.await(
        "the memory to be free again",
        () -> Wire.post(node, Request.PATH, new byte[300_000]).startsWith("HTTP/1.1 401"));
  }

  @Test
  void fetches_largeAndNeverRead_makeTheNodeBusyRatherThanFillItsMemory() throws Exception {
    try (TestInstance publisher = new TestInstance(cluster)) {
      for (int i = 0; i < 7; i++) {
        publisher.publish("large", 1, String.valueOf(i).repeat(1_100_000)).await(30_000);
      }
    }
    Request fetch = new Request.FetchRoutine(BUILD, "large", "", 7);
    Outgoing outgoing = new Outgoing(new Sealer(cluster.key), 0, fetch);
    byte[] frame = outgoing.body();
    List<Socket> hogs = new ArrayList<>();
    try {
      // All ask at once, since the node hangs up on one that has held its room for 10 s.
      while (hogs.size() < 12) {
        Socket hog = Wire.connect(node);
        hogs.add(hog);
        hog.getOutputStream().write(Wire.head(Request.PATH, frame.length).getBytes(ISO_8859_1));
        hog.getOutputStream().write(frame);
      }
      List<Answer> shortAnswers = new ArrayList<>();
      for (Socket hog : hogs) {
        String start = new String(hog.getInputStream().readNBytes(4_096), ISO_8859_1);
        if (start.length() < 4_096) {
          shortAnswers.add(Wire.open(outgoing, start, segment -> {}));
        }
      }
      assertThat(shortAnswers)
          .hasSizeBetween(1, 11)
          .map(answer -> ((Answer.Refused) answer).reason())
          .containsOnly(Answer.Reason.BUSY);
    } finally {
      for (Socket hog : hogs) {
        hog.close();
      }
    }
    LocalCluster.await(
        "a large fetch", () -> Wire.ask(node, cluster.key, fetch) instanceof Answer.Found);
  }

  private static boolean closeIfEnded(Socket socket) {
    try {
      socket.setSoTimeout(1);
      socket.getInputStream().readAllBytes();
      socket.close();
      return true;
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }

  private void assertInvalid(Request request) throws IOException {
    assertThat(((Answer.Refused) Wire.ask(node, cluster.key, request)).reason())
        .isEqualTo(Answer.Reason.INVALID);
  }
}
