package fleetwarm.lab.measure;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import fleetwarm.lab.services.Script;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A running process that replays a workload: kept busy, timed from its launch, and checked. */
public final class Instance {
  private static final int READ_BYTES = 64 * 1024;
  private static final int EXIT_TIMEOUT_S = 120;
  private static final int ERROR_LINES_SHOWN = 8;
  private static final double STEADY_COMPILE_SHARE = 0.02;

  private record CpuSeconds(double compiling, double all) {}

  private final TreeMap<Double, CpuSeconds> cpuBySecond = new TreeMap<>();
  private final Path statisticsFile;
  private final Path errorFile;
  private final Process process;
  private final Tally tally;
  private final Feeder feeder;
  private final FutureTask<Long> sent;
  private final FutureTask<Long> answered;
  private final AtomicReference<@Nullable String> wrongAnswer = new AtomicReference<>();
  private @Nullable Curve whileBusy;
  private double peakResidentMb = Double.NaN;

  Instance(Scratch scratch, List<String> command, Workload workload, Path statisticsFile)
      throws IOException {
    this.statisticsFile = statisticsFile;
    errorFile = scratch.newFile(".log");
    ProcessBuilder builder = Launcher.process(command).redirectError(errorFile.toFile());
    feeder = new Feeder(workload.requests());
    var check = new AnswerCheck(workload.responses(), workload.guest().shard());
    tally = new Tally();
    process = scratch.start(builder);
    sent = inBackground(() -> feeder.feed(process.getOutputStream()));
    answered = inBackground(() -> read(check));
  }

  /** Its answers while it was busy, up to now. */
  public Curve curve() {
    return whileBusy != null ? whileBusy : tally.curve();
  }

  /**
   * Whether its compilers have been all but idle since a moment after its launch. Speed itself is
   * too noisy on a shared machine to tell. Ask often: each call is a sample.
   */
  boolean hasNotCompiledSince(double seconds) {
    double compiling = Usage.compilerCpuSeconds(process);
    double all = Usage.cpuSeconds(process);
    cpuBySecond.put(curve().lengthSeconds(), new CpuSeconds(compiling, all));
    Map.Entry<Double, CpuSeconds> before = cpuBySecond.floorEntry(seconds);
    return before != null
        && compiling - before.getValue().compiling()
            <= STEADY_COMPILE_SHARE * (all - before.getValue().all());
  }

  public boolean hasFailed() {
    return wrongAnswer.get() != null || !process.isAlive();
  }

  /** Ends the timing and frees the core. The instance lives on with a trickle of requests. */
  public void ease() {
    whileBusy = curve();
    feeder.setBusy(false);
  }

  /** Keeps it busy again. Its curve has ended, but {@link #answers} goes on counting. */
  public void resume() {
    feeder.setBusy(true);
  }

  public long answers() {
    return tally.total();
  }

  /** Ends its input, without waiting for it to finish. */
  public void stop() {
    ease();
    if (Double.isNaN(peakResidentMb)) {
      peakResidentMb = Usage.peakResidentMb(process);
    }
    feeder.stop();
  }

  public Outcome finish() throws IOException, InterruptedException {
    stop();
    String failure = awaitExit();
    JsonObject statistics =
        failure == null && Files.size(statisticsFile) > 0
            ? JsonParser.parseString(Files.readString(statisticsFile)).getAsJsonObject()
            : new JsonObject();
    return new Outcome(curve(), tally.total(), statistics, peakResidentMb, failure);
  }

  private @Nullable String awaitExit() throws IOException, InterruptedException {
    if (!process.waitFor(EXIT_TIMEOUT_S, TimeUnit.SECONDS)) {
      process.toHandle().destroyForcibly();
      return "still running " + EXIT_TIMEOUT_S + " s after its input ended" + errors();
    }
    try {
      long answers = answered.get();
      if (wrongAnswer.get() != null) {
        return wrongAnswer.get();
      }
      if (process.exitValue() != 0) {
        return "exit status " + process.exitValue() + errors();
      }
      return answers == sent.get() ? null : answers + " answers to " + sent.get() + " requests";
    } catch (ExecutionException e) {
      return "it closed its pipes early (" + e.getCause() + ")" + errors();
    }
  }

  private long read(AnswerCheck check) throws IOException {
    byte[] piece = new byte[READ_BYTES];
    try (InputStream output = process.getInputStream()) {
      for (int length = output.read(piece); length > 0; length = output.read(piece)) {
        if (wrongAnswer.get() == null) {
          check.findWrong(piece, length).ifPresent(wrongAnswer::set);
        }
        tally.add(Script.countLines(piece, 0, length));
      }
    }
    return tally.total();
  }

  private String errors() throws IOException {
    List<String> lines = Files.readAllLines(errorFile);
    return "\n" + String.join("\n", lines.subList(0, Math.min(ERROR_LINES_SHOWN, lines.size())));
  }

  private static FutureTask<Long> inBackground(Callable<Long> work) {
    FutureTask<Long> task = new FutureTask<>(work);
    Thread thread = new Thread(task, "instance pipe");
    thread.setDaemon(true);
    thread.start();
    return task;
  }
}
