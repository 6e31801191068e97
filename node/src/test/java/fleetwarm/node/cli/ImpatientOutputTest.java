package fleetwarm.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ImpatientOutputTest {
  @Test
  void write_readerHasStalled_returnsAndLaterCountsWhatWasLost() {
    CompletableFuture<Boolean> stalled = new CompletableFuture<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    ByteArrayOutputStream read =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int from, int length) {
            stalled.complete(true);
            resumed.join();
            super.write(bytes, from, length);
          }
        };
    ImpatientOutput output = new ImpatientOutput(new PrintStream(read, true, UTF_8));
    PrintStream log = new PrintStream(output, true, UTF_8);

    log.println("first");
    stalled.join();
    for (int i = 0; i < ImpatientOutput.QUEUED_WRITES + 7; i++) {
      log.println("more");
    }
    resumed.complete(true);
    output.drain(Long.MAX_VALUE);
    log.println("last");
    output.drain(Long.MAX_VALUE);

    assertThat(read.toString(UTF_8))
        .isEqualTo(
            "first\n"
                + "more\n".repeat(ImpatientOutput.QUEUED_WRITES)
                + "fleetwarm: lost 7 lines, as nobody read this log\nlast\n");
  }
}
