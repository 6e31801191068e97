package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Curve;
import fleetwarm.lab.measure.Outcome;

/**
 * A run, and how it compares with the {@link Yardstick}.
 *
 * @param shareOfFullSpeed its steady speed over the yardstick's, while the two ran side by side
 * @param earlierFullSpeed the yardstick's speed at the end of its own warm-up
 */
record Timed(Outcome outcome, double shareOfFullSpeed, double earlierFullSpeed) {
  /** What the yardstick would have served at the time of this run. */
  double fullSpeed() {
    return outcome.curve().steadySpeed() / shareOfFullSpeed;
  }

  Curve.Start start() {
    return outcome.curve().start(fullSpeed());
  }
}
