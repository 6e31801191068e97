package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.fingerprint.Fingerprint;
import fleetwarm.hotspot.measure.Reporter;
import fleetwarm.hotspot.measure.WorkCount;
import fleetwarm.protocol.Measurement.Group;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Draws the instance's lot, and starts its {@link Reporter} if it has {@code --controls}. It
 * outlasts each {@link Work}, so a control stays one. For the gate's thread.
 */
final class Measuring {
  private final Instance instance;
  private final Options options;
  private final Fingerprint build;
  private final boolean isDrawn;
  private @Nullable Reporter reporter;

  Measuring(Instance instance, Options options, Fingerprint build) {
    this.instance = instance;
    this.options = options;
    this.build = build;
    isDrawn = options.controlPercent > 0 && new Random().nextInt(100) < options.controlPercent;
  }

  /** Call it at each turn, once the cache has been heard. */
  void goOn() {
    if (options.controlPercent >= 0) {
      Reporter running = reporter != null ? reporter : start();
      running.reportAs(options.seed ? Group.SEEDER : isControl() ? Group.CONTROL : Group.WARM);
    }
  }

  /** Until the cache has been heard, it may still be chosen to seed instead. */
  boolean isDrawn() {
    return isDrawn && !options.seed;
  }

  boolean isControl() {
    return isDrawn() && reporter != null;
  }

  private Reporter start() {
    WorkCount work = new WorkCount(options.evidence.counter());
    Reporter made = new Reporter(options.configFor(build), work, instance.startNs, instance.log);
    reporter = made;
    try {
      instance.threads.newThread("measure", made).start();
    } catch (OutOfMemoryError noThread) {
      // The others' reports will do.
    }
    return made;
  }

  void close() {
    if (reporter != null) {
      reporter.close();
    }
  }
}
