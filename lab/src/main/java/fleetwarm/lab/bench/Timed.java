package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Curve;
import fleetwarm.lab.measure.Gauge;
import fleetwarm.lab.measure.Outcome;

/**
 * A run, and how it compares with the {@link Yardstick}.
 *
 * @param shareOfFullSpeed its steady speed over the yardstick's, while the two ran side by side
 * @param earlierFullSpeed the yardstick's speed at the end of its own warm-up
 * @param uncorrected the outcome's curve as it was measured, before any {@link Gauge} had its say
 */
record Timed(Outcome outcome, double shareOfFullSpeed, double earlierFullSpeed, Curve uncorrected) {
  Timed(Outcome outcome, double shareOfFullSpeed, double earlierFullSpeed) {
    this(outcome, shareOfFullSpeed, earlierFullSpeed, outcome.curve());
  }

  /** What the yardstick would have served at the time of this run. */
  double fullSpeed() {
    return outcome.curve().steadySpeed() / shareOfFullSpeed;
  }

  Curve.Start start() {
    return startOf(outcome.curve());
  }

  double lostByOwnSpeed() {
    return outcome.curve().start(outcome.curve().steadySpeed()).lostSeconds();
  }

  double lostUncorrected() {
    return startOf(uncorrected).lostSeconds();
  }

  /** One lucky last second must not pass a slow run off as having reached full speed. */
  private Curve.Start startOf(Curve curve) {
    return shareOfFullSpeed < Curve.ENOUGH
        ? Curve.Start.NEVER
        : curve.start(curve.steadySpeed() / shareOfFullSpeed);
  }

  double servedIn(double seconds) {
    return outcome.curve().servedIn(seconds, shareOfFullSpeed * earlierFullSpeed);
  }

  Timed corrected(Gauge gauge, FullSpeed reference) {
    return new Timed(
        outcome.withCurve(gauge.correct(uncorrected, reference.coreSpeed())),
        shareOfFullSpeed,
        reference.requestsASecond(),
        uncorrected);
  }
}
