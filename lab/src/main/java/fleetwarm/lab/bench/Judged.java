package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Curve;
import fleetwarm.lab.measure.Threads;

/**
 * A run, judged by full speed.
 *
 * @param share the steady speed of starts of its kind, as a share of full speed. It is their mean,
 *     since two processes with the same code differ by more than the kinds do.
 */
public record Judged(Timed run, double share) {
  /** What a cache-free instance would have served, on these cores and at this time. */
  public double fullSpeed() {
    return run.curve().steadySpeed() / share;
  }

  public Curve.Start start() {
    return startOf(run.curve());
  }

  public Curve.Start startByOwnSpeed() {
    return run.curve().start(run.curve().steadySpeed());
  }

  Curve.Start startUncorrected() {
    return startOf(run.timeline().uncorrected());
  }

  /** Until full speed, or until its own if it never gets there. */
  double warmUpSeconds() {
    return (isEverAtFullSpeed() ? start() : startByOwnSpeed()).secondsToFullSpeed();
  }

  /** These threads' CPU time in the warm-up, less what its answers take of them at full speed. */
  double lostTo(Threads kind) {
    Curve curve = run.curve();
    double until = Math.min(warmUpSeconds(), curve.lengthSeconds());
    double spent = run.timeline().cpuSeconds(kind, 0, until);
    if (kind != Threads.SERVICE && kind != Threads.COLLECTOR) {
      return spent;
    }
    double from = curve.steadyFromSeconds();
    double steadyCores =
        run.timeline().cpuSeconds(kind, from, curve.lengthSeconds())
            / (curve.lengthSeconds() - from);
    double speed = isEverAtFullSpeed() ? fullSpeed() : curve.steadySpeed();
    return spent - steadyCores * curve.servedIn(until) / speed;
  }

  double cpuSeconds(Threads kind) {
    return run.timeline().cpuSeconds(kind, 0, run.curve().lengthSeconds());
  }

  private boolean isEverAtFullSpeed() {
    return Double.isFinite(start().secondsToFullSpeed());
  }

  /** Neither a lucky last second nor faster siblings may pass a slow run off as at full speed. */
  private Curve.Start startOf(Curve curve) {
    return share < Curve.ENOUGH || run.pairedShare() < Curve.ENOUGH
        ? Curve.Start.NEVER
        : curve.start(curve.steadySpeed() / share);
  }
}
