package fleetwarm.lab.measure;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Notes twenty times a second where the time of an instance's cores goes, on a thread of its own.
 */
public final class Trace {
  private static final int STEP_MS = 50;

  /**
   * Totals so far.
   *
   * @param cpuSeconds by the ordinal of {@link Threads}
   * @param waitedSeconds for how long its threads were ready to run, and had no core
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Sample(long ns, double[] cpuSeconds, double waitedSeconds, Usage.CoreTimes cores) {}

  private final Instance instance;
  private final Cores cores;

  private final List<Sample> samples = new ArrayList<>();
  private final CountDownLatch ended = new CountDownLatch(1);

  /** Follows an instance that has just been launched, until its curve ends. */
  public Trace(Instance instance, Cores cores) {
    this.instance = instance;
    this.cores = cores;

    samples.add(
        new Sample(
            instance.curve().launchNs(), new double[Threads.values().length], 0, Usage.of(cores)));
    Load.inBackground(this::follow);
  }

  /** Call it once the instance's curve has ended. */
  public synchronized Timeline end(Gauge gauge) throws IOException, InterruptedException {
    if (ended.getCount() > 0) {
      sample();
    }
    ended.countDown();
    return new Timeline(
        instance.curve(),
        samples,
        gauge.pace(samples.get(0).ns(), samples.get(samples.size() - 1).ns()));
  }

  private void follow() {
    try {
      for (boolean timed = true; timed && !ended.await(STEP_MS, TimeUnit.MILLISECONDS); ) {
        timed = instance.isTimed();
        sample();
      }
      ended.countDown();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void sample() {
    ThreadTimes threads = instance.threadTimes();
    threads.sample();

    samples.add(
        new Sample(
            System.nanoTime(), threads.secondsByKind(), threads.waitedSeconds(), Usage.of(cores)));
  }
}
