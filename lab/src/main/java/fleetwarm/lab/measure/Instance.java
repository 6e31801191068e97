package fleetwarm.lab.measure;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A running process that is kept busy, timed from its launch, and checked. */
public final class Instance {
  private static final int ERROR_LINES_SHOWN = 12;
  private static final int SILENCE_MS = 300;
  private static final double STEADY_COMPILE_SHARE = 0.02;

  private record CpuSeconds(double compiling, double all) {}

  private final TreeMap<Double, CpuSeconds> cpuBySecond = new TreeMap<>();
  private final Path statisticsFile;
  private final Path errorFile;
  private final Load load;
  private final Arrivals arrivals;
  private final Process process;
  private final ThreadTimes threadTimes;
  private volatile @Nullable Curve whileBusy;
  private volatile boolean hasResumed;
  private double peakResidentMb = Double.NaN;

  /** The statistics file stays empty if the process writes none. */
  public Instance(Scratch scratch, List<String> command, Load load, Path statisticsFile)
      throws IOException {
    this.statisticsFile = statisticsFile;
    this.load = load;
    errorFile = scratch.newFile(".log");
    ProcessBuilder builder = Launcher.process(command);
    load.redirect(builder, errorFile.toFile());
    arrivals = new Arrivals(load.cycleLength);
    process = scratch.start(builder);
    threadTimes = new ThreadTimes(process);
    load.start(process, arrivals);
  }

  Instance(Scratch scratch, List<String> command, Workload workload, Path statisticsFile)
      throws IOException {
    this(
        scratch,
        command,
        Load.overPipes(workload.requests(), AnswerCheck.of(workload)),
        statisticsFile);
  }

  /** Its answers while it was busy, up to now. */
  public Curve curve() {
    return whileBusy != null ? whileBusy : arrivals.curve();
  }

  /**
   * Whether its compilers have been all but idle since a moment after its launch. Speed itself is
   * too noisy on a shared machine to tell. Ask often: each call is a sample.
   */
  boolean hasNotCompiledSince(double seconds) {
    double compiling = compilerSeconds();
    double all = cpuSeconds();
    cpuBySecond.put(curve().lengthSeconds(), new CpuSeconds(compiling, all));
    Map.Entry<Double, CpuSeconds> before = cpuBySecond.floorEntry(seconds);
    return before != null
        && compiling - before.getValue().compiling()
            <= STEADY_COMPILE_SHARE * (all - before.getValue().all());
  }

  /** Call it each second, or a thread that ends takes its CPU time along. */
  public void noteThreads() {
    threadTimes.sample();
  }

  /** The CPU time of its compilers so far. */
  public double compilerSeconds() {
    threadTimes.sample();
    return threadTimes.compilerSeconds();
  }

  boolean isTimed() {
    return whileBusy == null;
  }

  public boolean hasFailed() {
    return load.failure() != null || !process.isAlive();
  }

  /** Ends the timing and frees the core. The instance lives on with a trickle of requests. */
  public void ease() {
    endCurve();
    trickle();
  }

  /** The same, but its curve goes on. */
  public void trickle() {
    load.ease();
  }

  /** Ends the timing and frees the core, until {@link #resume}. */
  public void pause() {
    endCurve();
    load.setPaused(true);
  }

  /** Gives it at most so many requests a second from now on. */
  public void limitTo(double perSecond) {
    load.limitTo(perSecond);
  }

  /** Keeps it busy again. Its curve has ended, but {@link #answers} goes on counting. */
  public void resume() {
    hasResumed = true;
    load.setPaused(false);
  }

  public boolean hasResumed() {
    return hasResumed;
  }

  /**
   * Ends the timing, and lets it answer up to the end of its cycle of requests, where its data is
   * the same in every run. Returns once it has fallen silent. It cannot be made busy again.
   */
  public void rest() throws InterruptedException {
    endTiming();
    load.endWithCycle();
    resume();
    for (long before = -1; !hasFailed() && (!load.hasSentAll() || answers() != before); ) {
      before = answers();
      Thread.sleep(SILENCE_MS);
    }
  }

  /** Waits for the end of its timetable, and returns each request's latency. */
  public double[] awaitLatenciesMs() throws InterruptedException {
    while (!hasFailed() && !load.hasSentAll()) {
      Thread.sleep(SILENCE_MS);
    }
    return load.latenciesMs();
  }

  public void moveTo(Cores cores) throws IOException, InterruptedException {
    cores.takeProcess(process.pid());
  }

  /** The JVM still counts the processors that its other threads have. */
  public void moveCompilersTo(Cores cores) throws IOException, InterruptedException {
    // They exist by its first answer or its first second of work, and any later one takes after
    // them.
    while (!hasFailed() && answers() == 0 && cpuSeconds() < 1) {
      Thread.sleep(SILENCE_MS);
    }
    threadTimes.sample();
    for (String thread : threadTimes.compilers()) {
      cores.takeThread(thread);
    }
  }

  ThreadTimes threadTimes() {
    return threadTimes;
  }

  /** The requests after which its work repeats. */
  public long cycleLength() {
    return load.cycleLength;
  }

  public long pid() {
    return process.pid();
  }

  public double residentMb() {
    return Usage.residentMb(process);
  }

  public long answers() {
    return arrivals.total();
  }

  public double cpuSeconds() {
    return Usage.cpuSeconds(process);
  }

  /** All that it has written besides its answers. */
  public String messages() throws IOException {
    return new String(Files.readAllBytes(errorFile), UTF_8);
  }

  /** Ends its input, without waiting for it to finish. */
  public void stop() {
    endTiming();
    load.stop();
  }

  public Outcome finish() throws IOException, InterruptedException {
    stop();
    load.end(process);
    return outcome();
  }

  /** Like {@link #finish}, but with SIGTERM while it is still in service. */
  public Outcome terminate() throws IOException, InterruptedException {
    endTiming();
    load.terminate(process);
    return outcome();
  }

  private void endCurve() {
    if (whileBusy == null) {
      whileBusy = arrivals.curve();
      threadTimes.sample();
    }
  }

  private void endTiming() {
    endCurve();
    if (Double.isNaN(peakResidentMb)) {
      peakResidentMb = Usage.peakResidentMb(process);
    }
  }

  /** So far. It has statistics only once the process has ended. */
  public Outcome outcome() throws IOException {
    String failure = load.failure();
    JsonObject statistics =
        failure == null && Files.size(statisticsFile) > 0
            ? JsonParser.parseString(Files.readString(statisticsFile)).getAsJsonObject()
            : new JsonObject();
    String errors =
        messages()
            .lines()
            .limit(ERROR_LINES_SHOWN)
            .map(line -> "\n" + line)
            .collect(Collectors.joining());
    return new Outcome(
        curve(),
        arrivals.total(),
        statistics,
        peakResidentMb,
        threadTimes.secondsByName(),
        failure == null ? null : failure + errors);
  }
}
