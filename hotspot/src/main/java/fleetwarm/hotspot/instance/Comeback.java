package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.fingerprint.Fingerprint;
import fleetwarm.hotspot.memory.NativeMemory;
import fleetwarm.sharing.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Starts an instance's {@link Work} anew after the service's heap was full. The error may have cut
 * any change to its tables short, so none of them is used again. Installed code stays.
 */
final class Comeback {
  /** Each wait is twice as long as the last, so a service that lives at its limit is left alone. */
  private static final long FIRST_WAIT_NS = 1_000_000_000;

  /** For the closed client's threads to end. */
  private static final long ENDING_NS = 500_000_000;

  private final Instance instance;
  private final Monitor monitor;
  private final OverheadLimit limit;
  private final NativeMemory memory = new NativeMemory();
  private @Nullable Transport started;

  Comeback(Instance instance, Monitor monitor) {
    this.instance = instance;
    this.monitor = monitor;
    limit = instance.room.limit();
  }

  /** Until the exit. A seeder's hooks cannot be set twice, so it has one try. */
  void share(Options options, Fingerprint build) throws InterruptedException {
    for (long waitNs = FIRST_WAIT_NS; ; waitNs *= 2) {
      try {
        work(options, build);
        return;
      } catch (OutOfMemoryError e) {
        limit.lift();
        if (options.seed) {
          throw e;
        }
      }
      monitor.stopped();
      if (!instance.room.await(waitNs) || !clearAway()) {
        return;
      }
    }
  }

  private void work(Options options, Fingerprint build) throws InterruptedException {
    Transport transport = monitor.connect(options, build, instance.log);
    Work work = new Work(instance, options, build, transport, memory);
    started = transport;
    work.run(monitor, limit);
  }

  private boolean clearAway() {
    if (started != null) {
      started.close();
      started = null;
    }
    boolean goesOn = instance.room.await(ENDING_NS);
    memory.freeBlocks();
    return goesOn;
  }
}
