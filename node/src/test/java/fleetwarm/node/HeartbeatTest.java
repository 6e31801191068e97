package fleetwarm.node;

import static fleetwarm.node.TestInstance.BUILD;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What each kind of caller is sent while its poll is held. */
class HeartbeatTest {
  private static final int WAIT_MS = 8 * Heartbeat.INTERVAL_MS;
  private static final String ACCEPT = "Accept: */*, " + Heartbeat.ENVELOPE_TYPE + "\r\n";
  private static final String OK = "HTTP/1.1 200 OK\r\n";

  private LocalCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new LocalCluster(folder, 1).startAll();
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void poll_overHttp11_getsInterimResponses() throws IOException {
    assertThat(poll("HTTP/1.1", "")).startsWith(Heartbeat.RESPONSE).containsOnlyOnce(OK);
  }

  @Test
  void poll_overHttp10_getsOnlyTheAnswer() throws IOException {
    assertThat(poll("HTTP/1.0", "")).startsWith(OK).doesNotContain(Heartbeat.RESPONSE);
  }

  @Test
  void poll_acceptingAnEnvelopeOverHttp10_getsOneWithoutChunks() throws IOException {
    assertThat(poll("HTTP/1.0", ACCEPT))
        .startsWith(OK)
        .containsSubsequence(Heartbeat.ENVELOPE_TYPE, "\r\n\r\n" + Heartbeat.RESPONSE, OK)
        .doesNotContain("chunked");
  }

  private String poll(String version, String headers) throws IOException {
    Request.Follow boot = new Request.Follow(BUILD, "", Cursor.START, 0);
    Answer.Segments pack = (Answer.Segments) Wire.ask(cluster.address(0), cluster.key, boot);
    Request poll = new Request.Follow(BUILD, "", new Cursor(0, pack.position()), WAIT_MS);
    byte[] body = new Outgoing(new Sealer(cluster.key), 0, poll).body();
    String head =
        Wire.head(Request.PATH, body.length).replace("HTTP/1.1\r\n", version + "\r\n" + headers);
    return Wire.send(cluster.address(0), head + new String(body, ISO_8859_1));
  }
}
