package fleetwarm.lab.stock;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A user's service over HTTP, on the JDK that runs the tests. */
@Timeout(120)
final class OwnServiceTest {
  /** Counts, on each path, up to a setting. It closes some connections, and chunks its answers. */
  private static final String COUNTER =
      """
      import com.sun.net.httpserver.HttpServer;
      import java.net.InetSocketAddress;
      import java.util.*;
      public class Counter {
        public static void main(String[] port) throws Exception {
          Map<String, Integer> counts = new HashMap<>();
          var server = HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(port[0])), 0);
          server.createContext("/", call -> {
            int count = counts.merge(call.getRequestURI().getPath(), 1, Integer::sum) % Integer.getInteger("upTo");
            byte[] body = call.getRequestBody().readAllBytes();
            if (count == 0) call.getResponseHeaders().set("Connection", "close");
            call.sendResponseHeaders(200 + body.length, 0);
            call.getResponseBody().write((count + "\\n").getBytes());
            call.close();
          });
          server.start();
        }
      }
      """;

  private Scratch scratch;
  private Jvm jvm;

  @BeforeEach
  void open() throws IOException {
    scratch = new Scratch();
    jvm =
        new Jvm(
            scratch,
            new Jdk(Path.of(System.getProperty("java.home"))),
            List.of(),
            List.of("-Dsun.net.httpserver.nodelay=true"),
            /* launcher= */ "");
  }

  @AfterEach
  void close() {
    scratch.close();
  }

  @Test
  void plain_againstTheOraclesAnswers_failsOnlyIfItDiffers() throws Exception {
    Checked work = check(2);
    Outcome same = run(work);
    Outcome other = run(new Checked(job(3), work.responses()));

    assertThat(new String(work.responses().get(1).cycle(), UTF_8))
        .isEqualTo("202 1\\n\n200 0\\n\n");
    assertThat(same.failure()).isNull();
    assertThat(other.failure())
        .contains("wrong answer '200 2\\n' where the stock JVM says '200 0\\n' to GET /");
  }

  @Test
  void check_whenAnswersDoNotRepeat_saysSo() {
    assertThatThrownBy(() -> check(1_000))
        .hasMessage("plain java's answers do not repeat with the requests");
  }

  @Test
  void check_whenItCannotStart_showsItsErrors() throws Exception {
    Job job = Job.own(List.of("Missing", Job.PORT), List.of(file("GET /")));

    assertThatThrownBy(() -> oracle().check(job))
        .hasMessageContainingAll("exit status 1", "Missing");
  }

  private Outcome run(Checked work) throws Exception {
    Instance instance = jvm.plain(work);
    while (!instance.hasFailed() && instance.answers() < 100) {
      Thread.sleep(10);
    }
    return instance.finish();
  }

  private Checked check(int upTo) throws Exception {
    return oracle().check(job(upTo));
  }

  private Oracle oracle() {
    return new Oracle(jvm, new Notebook(new Workspace(scratch.folder(), scratch)));
  }

  private Job job(int upTo) throws IOException {
    Path source = Files.writeString(scratch.folder().resolve("Counter.java"), COUNTER);
    return Job.own(
        List.of("-DupTo=" + upTo, source.toString(), Job.PORT),
        List.of(file("GET /a\nGET /a\n"), file("POST /b {}\r\nGET /b")));
  }

  private Path file(String requests) throws IOException {
    return Files.writeString(scratch.newFile(" requests"), requests);
  }
}
