package fleetwarm.lab.measure;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.services.Script;
import fleetwarm.lab.support.LabException;
import java.io.File;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** No load of its own: the caller asks one line at a time, and checks the answers itself. */
public final class Dialogue extends Load {
  /** An answer, and the time from its request to it. */
  public record Reply(String answer, long ns) {}

  private volatile @Nullable Process process;

  public Dialogue() {
    super(List.of(Script.of("", "\n")));
  }

  public Reply ask(String request) throws IOException {
    Process other = process;
    if (other == null) {
      throw new IllegalStateException("not started");
    }
    long fromNs = System.nanoTime();
    other.getOutputStream().write((request + "\n").getBytes(UTF_8));
    other.getOutputStream().flush();
    String answer = other.inputReader(UTF_8).readLine();
    if (answer == null) {
      throw new LabException("no answer to '" + request + "'");
    }
    return new Reply(answer, System.nanoTime() - fromNs);
  }

  @Override
  void redirect(ProcessBuilder builder, File log) {
    builder.redirectError(log);
  }

  @Override
  void start(Process started, Arrivals arrivals) {
    process = started;
  }

  @Override
  void ease() {}

  @Override
  void endWithCycle() {}

  @Override
  boolean hasSentAll() {
    return true;
  }

  @Override
  void stop() {}

  @Override
  void end(Process ending) throws InterruptedException {
    terminate(ending);
  }

  @Override
  void terminate(Process ending) throws InterruptedException {
    ending.toHandle().destroy();
    awaitExit(ending, true);
  }
}
