package fleetwarm.app.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.app.requests.EchoHandler;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ReplayTest {
  private final EchoHandler handler = new EchoHandler();
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final PrintStream out = new PrintStream(new BufferedOutputStream(output), false, UTF_8);

  @Test
  void run_randomBytesInRandomPieces_splitsAsBufferedReaderDoes() throws Exception {
    Random random = new Random(1);
    byte[] alphabet = {'\n', '\r', 'a', 0, (byte) 0xC3, (byte) 0xA9, (byte) 0xF0, (byte) 0x9F};
    for (int round = 0; round < 500; round++) {
      byte[] input = new byte[random.nextInt(30)];
      for (int i = 0; i < input.length; i++) {
        input[i] = alphabet[random.nextInt(alphabet.length)];
      }
      var lines = new BufferedReader(new InputStreamReader(new ByteArrayInputStream(input), UTF_8));
      String expected = lines.lines().map(l -> "[" + l + "]\n").collect(Collectors.joining());
      InputStream pieces =
          new ByteArrayInputStream(input) {
            @Override
            public synchronized int read(byte[] into, int offset, int length) {
              return super.read(into, offset, 1 + random.nextInt(4));
            }
          };

      output.reset();
      new Replay(pieces, out).run(handler);

      assertThat(output.toString(UTF_8)).isEqualTo(expected);
    }
  }

  @Test
  void run_lineLongerThanBuffer_isWhole() throws Exception {
    String line = "x".repeat(300_000);
    new Replay(new ByteArrayInputStream(("a\n" + line).getBytes(UTF_8)), out).run(handler);
    assertThat(output.toString(UTF_8)).isEqualTo("[a]\n[" + line + "]\n");
  }

  @Test
  void run_lineOverLimit_namesIt() {
    byte[] input = new byte[Lines.MAX_LINE_BYTES + 2];
    input[0] = '\n';
    assertThatThrownBy(() -> new Replay(new ByteArrayInputStream(input), out).run(handler))
        .hasMessage("line 2 of the input is longer than 64 MiB");
    assertThat(output.toString(UTF_8)).isEqualTo("[]\n");
  }

  @Test
  void run_outputClosed_fails() throws Exception {
    OutputStream closed = OutputStream.nullOutputStream();
    closed.close();
    var replay = new Replay(new ByteArrayInputStream(new byte[] {'\n'}), new PrintStream(closed));
    assertThatThrownBy(() -> replay.run(handler)).hasMessageContaining("cannot write");
  }

  @Test
  void run_noInputWaiting_flushesWorksAndStops() throws Exception {
    Pipe pipe = Pipe.open();
    Replay replay = new Replay(Channels.newInputStream(pipe.source()), out);
    FutureTask<Void> running =
        new FutureTask<>(
            () -> {
              replay.run(handler);
              return null;
            });
    new Thread(running).start();

    pipe.sink().write(ByteBuffer.wrap("one\rtw".getBytes(UTF_8)));
    while (output.size() == 0) {
      Thread.sleep(1);
    }
    handler.giveWork(replay);
    replay.stop();
    running.get();

    assertThat(output.toString(UTF_8)).isEqualTo("[one]\n");
    pipe.sink().close();
  }
}
