package fleetwarm.hotspot.measure;

import fleetwarm.client.CacheClient;
import fleetwarm.client.MeasurementSender;
import fleetwarm.hotspot.machine.CpuTime;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.protocol.Measurement;
import fleetwarm.protocol.Measurement.Group;
import java.io.IOException;
import java.io.PrintStream;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The thread that reads the process's counters ever less often, and reports to the nodes. */
public final class Reporter implements Runnable {
  private static final long NS_PER_MS = 1_000_000;

  /** A service that boots has no count of its requests yet. */
  private static final long SILENT_MS = 300_000;

  private final long id = new Random().nextLong();
  private final Meter meter = new Meter();
  private final Callable<CacheClient.Config> config;
  private final WorkCount work;
  private final long startNs;
  private final PrintStream log;
  private volatile Group group = Group.WARM;
  private volatile @Nullable MeasurementSender sender;
  private volatile boolean closed;
  private long kind;
  private boolean hasWarned;

  /** {@code startNs} is when the process began. The thread calls {@code config}. */
  public Reporter(
      Callable<CacheClient.Config> config, WorkCount work, long startNs, PrintStream log) {
    this.config = config;
    this.work = work;
    this.startNs = startNs;
    this.log = log;
  }

  /** Any thread may call this. */
  public void reportAs(Group own) {
    group = own;
  }

  @Override
  public void run() {
    while (!closed) {
      try {
        CacheClient.Config known = config.call();
        pause(Periods.restMs(known.fingerprint(), ageMs(), System.currentTimeMillis()));
        if (!closed) {
          measure(known);
        }
      } catch (Exception | OutOfMemoryError e) {
        // The cache's client has the same trouble with the key or the heap, and says so.
        pause(Measurement.gapMsAt(ageMs()));
      }
    }
  }

  private void pause(long ms) {
    long dueMs = ageMs() + ms;
    while (ageMs() < dueMs) {
      LockSupport.parkNanos((dueMs - ageMs()) * NS_PER_MS);
      var unused = Thread.interrupted();
    }
  }

  private void measure(CacheClient.Config known) throws InterruptedException {
    Meter.Reading reading = read();
    Measurement.Window window = reading == null ? null : meter.advance(reading);
    if (window != null) {
      MeasurementSender open = sender != null ? sender : connect(known);
      pause(Periods.delayMs(id, window.lengthMs()));
      open.send(new Measurement(id, group, kind, ageMs(), meter.lostMs(), window));
    }
  }

  private Meter.@Nullable Reading read() {
    try {
      long done = work.read();
      long cpuMs = CpuTime.ofProcessNs() / NS_PER_MS;
      return new Meter.Reading(ageMs(), cpuMs, VmCompilers.timeNs() / NS_PER_MS, done);
    } catch (IOException e) {
      if (!hasWarned && ageMs() > SILENT_MS) {
        hasWarned = true;
        log.println("fleetwarm: not measuring this instance's speed for now: " + e.getMessage());
      }
      return null;
    }
  }

  private MeasurementSender connect(CacheClient.Config known) {
    kind = (known.cohort() + "\n" + work.isOfRequests()).hashCode();
    MeasurementSender made = new MeasurementSender(known);
    sender = made;
    return made;
  }

  private long ageMs() {
    return (System.nanoTime() - startNs) / NS_PER_MS;
  }

  /** Any thread may call this. */
  public void close() {
    closed = true;
    MeasurementSender open = sender;
    if (open != null) {
      open.close();
    }
  }
}
