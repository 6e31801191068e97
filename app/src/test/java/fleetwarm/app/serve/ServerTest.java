package fleetwarm.app.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.app.requests.EchoHandler;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ServerTest {
  private static final String POST = "POST /handle HTTP/1.1\r\n";

  private final EchoHandler handler = new EchoHandler();
  private final List<Socket> sockets = new ArrayList<>();
  @TempDir private Path folder;
  private Server server;
  private InetSocketAddress address;
  private FutureTask<Void> running;

  @BeforeEach
  void start() throws IOException {
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        new Server(
            anyPort,
            new PrintStream(OutputStream.nullOutputStream()),
            new Backlog(1 << 20, folder.toString()));
    address = server.address();
    running =
        new FutureTask<>(
            () -> {
              server.run(handler);
              return null;
            });
    new Thread(running).start();
  }

  @AfterEach
  void stop() throws Exception {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.stop();
    running.get();
  }

  @Test
  void handle_requestsByteByByte_areAnsweredOnOneConnection() throws IOException {
    String chunked =
        POST + "Transfer-Encoding: chunked\r\n\r\n2;x\r\nab\r\n1\r\nc\r\n0\r\nT: 1\r\n\r\n";
    Socket socket = connect();
    for (byte next : (post("é") + chunked + post("")).getBytes(UTF_8)) {
      socket.getOutputStream().write(next);
    }
    assertThat(List.of(receive(socket), receive(socket), receive(socket)))
        .containsExactly("200 [é]", "200 [abc]", "200 []");
  }

  @Test
  void handle_pipelinedFasterThanRead_answersAllInOrder() throws Exception {
    String filler = "x".repeat(20_000);
    Socket socket = connect();
    var sending =
        new FutureTask<Void>(
            () -> {
              for (int i = 0; i < 600; i++) {
                send(socket, post(i + filler));
              }
              return null;
            });
    new Thread(sending).start();
    Thread.sleep(300);

    assertThat(exchange(post("other"))).isEqualTo("200 [other]");
    for (int i = 0; i < 600; i++) {
      assertThat(receive(socket)).isEqualTo("200 [" + i + filler + "]");
    }
    sending.get();
  }

  @Test
  void handle_expectContinue_asksForBody() throws IOException {
    Socket socket = connect();
    send(socket, POST + "Expect: 100-continue\r\nContent-Length: 1\r\n\r\n");
    assertThat(receive(socket)).isEqualTo("100 ");
    send(socket, "a");
    assertThat(receive(socket)).isEqualTo("200 [a]");
  }

  @Test
  void handle_bodyAtAndPastLimit_isAnsweredAndRefused() throws IOException {
    String body = "x".repeat(RequestParser.MAX_BODY_BYTES);
    assertThat(exchange(post(body))).isEqualTo("200 [" + body + "]");
    assertThat(exchange(post(body + body))).isEqualTo("413 a request's body may have 1 MiB\n");
    assertThat(exchange(POST + "A: " + body)).startsWith("431");
    assertThat(exchange(POST + "A: b\r\n".repeat(9000))).startsWith("431");
  }

  @ParameterizedTest
  @CsvSource({
    "nonsense|, 400",
    "GET /live HTTP/2.0||, 400",
    "POST /handle HTTP/1.1|Content-Length: -1||, 400",
    "POST /handle HTTP/1.1|Content-Length : 1||, 400",
    "POST /handle HTTP/1.1|Content-Length: 99999999999999999999||, 413",
    "POST /handle HTTP/1.1|Content-Length: 1|Content-Length: 2||, 400",
    "POST /handle HTTP/1.1|Content-Length: 1|Transfer-Encoding: chunked||, 400",
    "POST /handle HTTP/1.1|Transfer-Encoding: gzip||, 501",
    "POST /handle HTTP/1.1|Transfer-Encoding: chunked||1|ab|, 400",
    "GET /handle HTTP/1.0||, 405",
    "GET /elsewhere HTTP/1.1|Connection: close||, 404",
    "POST /explain HTTP/1.0||, 403",
    "GET /ready?from=balancer HTTP/1.0||, 200",
  })
  void request_lastOnConnection_getsStatusThenEnd(String request, String status)
      throws IOException {
    Socket socket = connect();
    send(socket, request.replace("|", "\r\n"));
    assertThat(receive(socket)).startsWith(status);
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void metrics_afterRequest_countIt() throws IOException {
    exchange(post("a"));
    assertThat(exchange("GET /metrics HTTP/1.1\r\n\r\n"))
        .contains("\nfleetwarm_instance_request_seconds_count 1\n")
        .contains("gauge\nfleetwarm_instance_publishes_spooled 4\n")
        .contains("gauge\nfleetwarm_instance_waiting 3\n")
        .contains("counter\nfleetwarm_instance_compile_cpu_seconds_total 1.5\n")
        .contains("\nfleetwarm_instance_refusals_total{reason=\"malformed\"} 2\n");
  }

  @Test
  void run_manyLargeRequestsStall_shedsSomeAndDropsTheRestInTime() throws IOException {
    String stalled = POST + "Content-Length: 1000001\r\n\r\n" + "x".repeat(1_000_000);
    for (int i = 0; i < 50; i++) {
      send(connect(), stalled);
    }
    List<String> endings = new ArrayList<>();
    for (Socket socket : List.copyOf(sockets)) {
      assertThat(exchange(post("small"))).isEqualTo("200 [small]");
      endings.add(new String(socket.getInputStream().readNBytes(12), UTF_8));
    }
    assertThat(endings).containsOnly("", "HTTP/1.1 503");
  }

  @Test
  void run_guestBusyPastTheLimit_keepsPromptUploadAndDropsSilentOne() throws Exception {
    String body = "x".repeat(RequestParser.MAX_BODY_BYTES);
    String head = POST + "Expect: 100-continue\r\nContent-Length: " + body.length() + "\r\n\r\n";
    Socket prompt = connect();
    Socket silent = connect();
    for (Socket socket : List.of(prompt, silent)) {
      send(socket, head);
      assertThat(receive(socket)).isEqualTo("100 ");
    }
    Socket slow = connect();
    send(slow, post("first") + post("sleep 11000"));
    assertThat(receive(slow)).isEqualTo("200 [first]");

    // The end of the body is held back, as a full window would, until the guest is done.
    send(prompt, body.substring(0, 1000));
    assertThat(receive(slow)).isEqualTo("200 [sleep 11000]");
    assertThat(silent.getInputStream().read()).isEqualTo(-1);
    send(prompt, body.substring(1000));
    assertThat(receive(prompt)).isEqualTo("200 [" + body + "]");
  }

  @Test
  void run_unreadAnswersPastTheLimit_holdsUpNoRequestAndCutsNoAnswer() throws IOException {
    List<Socket> slow = new ArrayList<>();
    for (int i = 0; i < 10; i++) { // Past the sockets, more than the 32 MiB that requests may hold.
      slow.add(unread("many " + i));
    }

    for (int size : new int[] {1, 3_900, 5_000, 200_000, 1_000_000}) {
      String body = "x".repeat(size);
      assertThat(exchange(post(body))).isEqualTo("200 [" + body + "]");
    }

    for (int i : new int[] {1, 2, 9, 4, 0, 3, 8, 5, 7, 6}) {
      String whole = "200 " + ("[many " + i + "]").repeat(1_000_000);
      assertThat(receive(slow.get(i)).equals(whole)).isTrue();
    }
  }

  @Test
  void run_noFileForUnreadAnswers_saysSoInPlaceOfTheNext() throws IOException {
    Files.delete(folder);
    Socket slow = unread("many 0");

    assertThat(exchange(post("many 1"))).startsWith("500 the request was handled");
    assertThat(exchange(post("small"))).isEqualTo("200 [small]");
    assertThat(receive(slow).length()).isEqualTo(8_000_004);
    assertThat(exchange(post("many 1")).length()).isEqualTo(8_000_004);
  }

  @Test
  void run_stalledReaderHoldsTheLastRoom_isDropped() throws IOException {
    Files.delete(folder);
    unread("many 0");

    while (exchange(post("many 1")).startsWith("500")) {
      LockSupport.parkNanos(500_000_000);
    }
    assertThat(receive(sockets.get(0)).length()).isLessThan(8_000_004);
  }

  /** Returns once the answer has begun to arrive. */
  private Socket unread(String request) throws IOException {
    Socket socket = connect();
    send(socket, post(request));
    while (socket.getInputStream().available() == 0) {
      LockSupport.parkNanos(1_000_000);
    }
    return socket;
  }

  @Test
  void stop_requestHalfSent_isStillAnswered() throws Exception {
    handler.giveWork(server);
    Socket socket = connect();
    send(socket, POST + "Content-Length: 2\r\n\r\na");
    server.stop();
    send(socket, "b");
    assertThat(receive(socket)).isEqualTo("200 [ab]");
    running.get();
  }

  private static String post(String body) {
    return POST + "Content-Length: " + body.getBytes(UTF_8).length + "\r\n\r\n" + body;
  }

  private Socket connect() throws IOException {
    Socket socket = new Socket(address.getAddress(), address.getPort());
    socket.setTcpNoDelay(true);
    sockets.add(socket);
    return socket;
  }

  private String exchange(String request) throws IOException {
    Socket socket = connect();
    send(socket, request);
    return receive(socket);
  }

  private static void send(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  /** Returns the next response's status code and body. */
  private static String receive(Socket socket) throws IOException {
    String head = "";
    while (!head.endsWith("\r\n\r\n")) {
      int next = socket.getInputStream().read();
      assertThat(next).isNotNegative();
      head += (char) next;
    }
    String[] parts = head.split("Content-Length: ");
    int length = parts.length == 1 ? 0 : Integer.parseInt(parts[1].trim());
    return head.substring(9, 13) + new String(socket.getInputStream().readNBytes(length), UTF_8);
  }
}
