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
import org.jspecify.annotations.Nullable;

/** The cores of one instance at a time, with their gauge. A thread of its own runs each lane. */
final class Lane {
  private static final int SETTLE_MS = 500;
  private static final int COMPILERS_EXIST_MS = 1_500;

  /** An instance that has warmed up, and is paused. */
  record Settled(Entrant entrant, Instance instance, Timeline timeline, double residentMb) {}

  private final Cores cores;
  private final Gauge gauge;

  Lane(Workspace workspace, Cores cores) throws IOException, InterruptedException {
    this.cores = cores;
    gauge = new Gauge(workspace, cores);
  }

  Settled start(Entrant entrant, Patience patience) throws IOException, InterruptedException {
    return start(entrant, patience, null);
  }

  /** If its compilers get other cores, it warms up sooner, and only its steady state means much. */
  Settled start(Entrant entrant, Patience patience, @Nullable Cores forCompilers)
      throws IOException, InterruptedException {
    Instance instance = entrant.launch().on(cores);
    Trace trace = new Trace(instance, cores);
    if (forCompilers != null) {
      Thread.sleep(COMPILERS_EXIST_MS);
      instance.moveCompilersTo(forCompilers);
    }
    patience.awaitSteady(entrant.name() + " on " + this, instance);
    return new Settled(entrant, instance, trace.end(gauge), instance.residentMb());
  }

  /**
   * Lets two instances share one core, so that whatever slows one slows the other. Returns the
   * other's answers per CPU-second, as a share of the twin's.
   */
  double pair(Instance twin, Instance other, double seconds)
      throws IOException, InterruptedException {
    Cores one = cores.split(cores.count()).get(0);
    for (Instance instance : List.of(twin, other)) {
      instance.moveTo(one);
      instance.resume();
    }
    Thread.sleep(SETTLE_MS);
    DoubleSupplier ofTwin = answersPerCpuSecond(twin);
    DoubleSupplier ofOther = answersPerCpuSecond(other);
    Thread.sleep(Math.round(1e3 * seconds));
    double share = ofOther.getAsDouble() / ofTwin.getAsDouble();
    twin.pause();
    return share;
  }

  @Override
  public String toString() {
    return "cores " + cores.numbers();
  }

  /** From now on. The scheduler shares a core between threads, and not between processes. */
  private static DoubleSupplier answersPerCpuSecond(Instance instance) {
    long answers = instance.answers();
    double cpuSeconds = instance.cpuSeconds();
    return () -> (instance.answers() - answers) / (instance.cpuSeconds() - cpuSeconds);
  }
}
