package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Curve;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Timeline;

/**
 * A run that has ended.
 *
 * @param pairedShare its speed beside a cache-free twin on one core. NaN if it had none.
 * @param residentMb once it had warmed up
 * @param liveHeapMb NaN if it was not measured
 */
public record Timed(
    Outcome outcome, Timeline timeline, double pairedShare, double residentMb, double liveHeapMb) {
  /** Corrected for drift. */
  Curve curve() {
    return timeline.curve();
  }
}
