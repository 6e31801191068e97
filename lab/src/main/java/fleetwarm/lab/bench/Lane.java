package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Gauge;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.measure.Timeline;
import fleetwarm.lab.measure.Trace;
import fleetwarm.lab.services.Workspace;
import java.io.IOException;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cores of one instance at a time, with their gauge. A thread of its own runs each lane. */
public final class Lane {
  private static final int SETTLE_MS = 500;
  private static final int POLL_MS = 20;

  /** An instance that has warmed up, and is paused. */
  public record Settled(Entrant entrant, Instance instance, Timeline timeline, double residentMb) {}

  private final Cores cores;
  private final Gauge gauge;

  Lane(Workspace workspace, Cores cores) throws IOException, InterruptedException {
    this(cores, new Gauge(workspace, cores));
  }

  public Lane(Cores cores, Gauge gauge) {
    this.cores = cores;
    this.gauge = gauge;
  }

  Cores cores() {
    return cores;
  }

  Settled start(Entrant entrant, Patience patience) throws IOException, InterruptedException {
    return start(entrant, patience, null);
  }

  /** If its compilers get other cores, it warms up sooner, and only its steady state means much. */
  public Settled start(Entrant entrant, Patience patience, @Nullable Cores forCompilers)
      throws IOException, InterruptedException {
    Instance instance = entrant.launch().on(cores);
    Trace trace = new Trace(instance, cores);
    if (forCompilers != null) {
      instance.moveCompilersTo(forCompilers);
    }
    patience.awaitSteady(entrant.name() + " on " + this, instance);
    return new Settled(entrant, instance, trace.end(gauge), instance.residentMb());
  }

  /**
   * Lets two instances share one core, so that whatever slows one slows the other. Returns the
   * other's answers per CPU-second, as a share of the twin's. Requests differ in cost along their
   * cycle, so both go on for the same number of whole cycles.
   *
   * <p>A twin that has only just been called steady may still gain speed. So it works alone for as
   * long before its first pair, and its compilers' time does not count. The other's does.
   */
  public double pair(Instance twin, Instance other, double seconds)
      throws IOException, InterruptedException {
    Cores one = cores.split(cores.count()).get(0);
    if (!twin.hasResumed()) {
      twin.moveTo(one);
      twin.resume();
      Thread.sleep(Math.round(1e3 * seconds));
    }
    for (Instance instance : List.of(twin, other)) {
      instance.moveTo(one);
      instance.resume();
    }
    Thread.sleep(SETTLE_MS);
    var ofTwin = new Stint(twin, () -> twin.cpuSeconds() - twin.compilerSeconds());
    var ofOther = new Stint(other, other::cpuSeconds);
    Thread.sleep(Math.round(1e3 * seconds));
    long cycle = twin.cycleLength();
    long goal = (Math.max(ofTwin.answers(), ofOther.answers()) / cycle + 1) * cycle;
    while (Stream.of(ofTwin, ofOther).filter(stint -> !stint.endsAt(goal)).count() > 0) {
      Thread.sleep(POLL_MS);
    }
    twin.pause();
    return ofOther.answersPerCpuSecond / ofTwin.answersPerCpuSecond;
  }

  @Override
  public String toString() {
    return "cores " + cores.numbers();
  }

  /** An instance's work from now on. The scheduler shares a core between threads, not processes. */
  private static final class Stint {
    private final Instance instance;
    private final DoubleSupplier cpuSeconds;
    private final long answersBefore;
    private final double cpuSecondsBefore;
    private double answersPerCpuSecond = Double.NaN;

    Stint(Instance instance, DoubleSupplier cpuSeconds) {
      this.cpuSeconds = cpuSeconds;
      this.instance = instance;
      answersBefore = instance.answers();
      cpuSecondsBefore = cpuSeconds.getAsDouble();
    }

    long answers() {
      return instance.answers() - answersBefore;
    }

    /** Takes its figure at the first call after so many answers. One that fails gets none. */
    boolean endsAt(long goal) {
      if (Double.isNaN(answersPerCpuSecond) && answers() >= goal) {
        answersPerCpuSecond = answers() / (cpuSeconds.getAsDouble() - cpuSecondsBefore);
      }
      return answers() >= goal || instance.hasFailed();
    }
  }
}
