package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Curve;
import fleetwarm.lab.measure.Outcome;

/** A run, and the full speed that its start is judged by. */
record Timed(Outcome outcome, double fullSpeed) {
  /** A long cache-free run, which sets the full speed itself. */
  static Timed byItself(Outcome outcome) {
    return new Timed(outcome, outcome.curve().steadySpeed());
  }

  Curve.Start start() {
    return outcome.curve().start(fullSpeed);
  }
}
