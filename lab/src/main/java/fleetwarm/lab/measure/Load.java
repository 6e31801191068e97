package fleetwarm.lab.measure;

import fleetwarm.lab.services.Script;
import java.io.File;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Keeps one process busy with requests, and hands on its answers. */
public abstract class Load {
  private static final int EXIT_TIMEOUT_S = 120;
  private static final int STATUS_AFTER_SIGTERM = 143;
  private static final long BURST_NS = 200_000_000;

  private final AtomicReference<@Nullable String> failure = new AtomicReference<>();
  private boolean paused;
  private long gapNs;
  private long dueNs;

  /** The requests in one cycle of every connection. */
  final long cycleLength;

  Load(List<Script> requests) {
    cycleLength = requests.stream().mapToLong(Script::cycleLines).sum();
  }

  /** Lines on standard input and output. */
  public static Load overPipes(Script requests, Answers answers) {
    return new PipeLoad(requests, answers);
  }

  /** The same at a fixed rate, until the timetable ends. */
  public static Load overPipes(Script requests, Answers answers, Timetable timetable) {
    return new TimedPipeLoad(requests, answers, timetable);
  }

  /** A connection for each script. Lines are {@code METHOD PATH [JSON]} and {@code STATUS BODY}. */
  public static Load overHttp(
      String address, List<Script> requests, List<? extends Answers> answers) {
    return new HttpLoad(address, requests, List.copyOf(answers));
  }

  /** The same at a fixed rate, until the timetable ends. It needs {@code wrk}. */
  public static Load onTimetable(
      String address, List<Script> requests, List<Answers> answers, Timetable timetable) {
    return new WrkLoad(address, requests, answers, timetable);
  }

  /** Of each request, once all are answered. Only a load on a timetable times them. */
  double[] latenciesMs() {
    return new double[0];
  }

  /** Sends the process's own messages to the log. */
  abstract void redirect(ProcessBuilder builder, File log);

  abstract void start(Process process, Arrivals arrivals);

  /** From now on it sends a trickle at most. */
  abstract void ease();

  /**
   * Holds up the process where it is. A trickle would lead it down paths that it has not compiled.
   */
  final synchronized void setPaused(boolean paused) {
    this.paused = paused;
    notifyAll();
  }

  final synchronized boolean isPaused() {
    return paused;
  }

  final synchronized void awaitUnpaused() throws InterruptedException {
    while (paused) {
      wait();
    }
  }

  /** From now on the process gets at most so many requests a second. Those it misses are lost. */
  final synchronized void limitTo(double perSecond) {
    gapNs = Math.round(1e9 / perSecond);
    dueNs = System.nanoTime();
  }

  /** How long to wait after so many more answers. */
  final synchronized long pauseNsAfter(int answers) {
    if (gapNs == 0) {
      return 0;
    }
    long nowNs = System.nanoTime();
    dueNs = Math.max(dueNs, nowNs - BURST_NS) + answers * gapNs;
    return Math.max(0, dueNs - nowNs);
  }

  /** Sends no requests beyond the cycle that is under way. */
  abstract void endWithCycle();

  abstract boolean hasSentAll();

  /** Sends no more requests. */
  abstract void stop();

  /** After {@link #stop}: ends the process in its usual way, and waits for that. */
  abstract void end(Process process) throws InterruptedException;

  /** Ends the process with SIGTERM, and waits for that. Requests under way may go unanswered. */
  abstract void terminate(Process process) throws InterruptedException;

  /** The first thing that went wrong. */
  final @Nullable String failure() {
    return failure.get();
  }

  final void fail(String cause) {
    failure.compareAndSet(null, cause);
  }

  final void awaitExit(Process process, boolean terminated) throws InterruptedException {
    if (!process.waitFor(EXIT_TIMEOUT_S, TimeUnit.SECONDS)) {
      fail("still running " + EXIT_TIMEOUT_S + " s after it was asked to end");
      process.toHandle().destroyForcibly();
    } else if (process.exitValue() != 0
        && !(terminated && process.exitValue() == STATUS_AFTER_SIGTERM)) {
      // A crash explains any wrong or missing answer, so it goes first.
      failure.updateAndGet(
          other -> "exit status " + process.exitValue() + (other == null ? "" : ", and " + other));
    }
  }

  static void inBackground(Runnable work) {
    Thread thread = new Thread(work, "load");
    thread.setDaemon(true);
    thread.start();
  }
}
