package fleetwarm.node.savings;

import fleetwarm.protocol.Measurement;

/**
 * A measurement, dated by this node's own steady clock. An instance sends each window once, just
 * after its end.
 */
record Report(Measurement measurement, long heardAtMs) {
  /** Windows of one period may begin and end apart by one part in so many of their length. */
  private static final int TOLERANCE_DIVISOR = 8;

  boolean isOfThePeriodOf(Report other) {
    long lengthMs = measurement.window().lengthMs();
    long otherLengthMs = other.measurement.window().lengthMs();
    long toleranceMs = Math.min(lengthMs, otherLengthMs) / TOLERANCE_DIVISOR;
    return Math.abs(heardAtMs - other.heardAtMs) <= toleranceMs
        && Math.abs(lengthMs - otherLengthMs) <= toleranceMs;
  }
}
