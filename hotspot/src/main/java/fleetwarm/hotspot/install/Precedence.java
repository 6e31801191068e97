package fleetwarm.hotspot.install;

/** Which of a method's own code gives way to shared code. */
public enum Precedence {
  /** Nor does a compile that is waiting. */
  OVER_NONE,
  OVER_C1,
  OVER_C2
}
