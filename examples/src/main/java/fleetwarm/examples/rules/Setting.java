package fleetwarm.examples.rules;

import fleetwarm.claims.Fact;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import org.jspecify.annotations.Nullable;

/** A value that an engine gets some time after its start, and that may change later. */
public final class Setting<T> {
  private final Fact fact = new Fact();
  private @Nullable T value;
  private boolean foldable = true;

  Setting() {}

  /** Takes effect at once: plans that folded the old value are gone when this returns. */
  public void set(T next) {
    // A broken claim stays broken even if the old value comes back, so no plan may make it again.
    foldable &= value == null || value.equals(next);
    value = next;
    fact.changed();
  }

  @Nullable T value() {
    return value;
  }

  /** The value, if plans may fold it. */
  @Nullable T constant() {
    return foldable ? value : null;
  }

  /** Notes that the value differs between engines, so that plans which fold it help nobody. */
  void markPrivate() {
    foldable = false;
  }

  Verdict check(T expected, Watch watch) {
    watch.on(fact);
    if (value == null) {
      return Verdict.NOT_YET;
    }
    return value.equals(expected) ? Verdict.HOLDS : Verdict.BROKEN;
  }

  @Override
  public String toString() {
    return value == null ? "not set" : value.toString();
  }
}
