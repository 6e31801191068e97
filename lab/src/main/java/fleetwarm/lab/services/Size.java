package fleetwarm.lab.services;

/** How far a generator grows its service. */
public enum Size {
  /** For tests: builds and warms up in seconds. */
  SMALL,
  /** For the demo. */
  MEDIUM,
  /** For measurements. */
  FULL;

  public int choose(int small, int medium, int full) {
    return switch (this) {
      case SMALL -> small;
      case MEDIUM -> medium;
      case FULL -> full;
    };
  }
}
