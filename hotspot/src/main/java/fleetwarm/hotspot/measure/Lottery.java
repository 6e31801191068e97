package fleetwarm.hotspot.measure;

/** Decides whether an instance is measured, and whether it is a control. It does no I/O. */
public final class Lottery {
  /** In place of a percentage: the size of the build decides. */
  public static final int BY_SIZE = -1;

  /** A smaller build would pay too much for enough controls. */
  private static final int LARGE = 100;

  /** So many controls remain in a build whose instances are replaced one by one. */
  private static final double CONTROLS = 8;

  private final int percent;
  private final double lot;
  private boolean isDrawn;
  private boolean isControl;
  private boolean isMeasured;

  /** The lot lies evenly from 0 up to 1. */
  public Lottery(int percent, double lot) {
    this.percent = percent;
    this.lot = lot;
  }

  /**
   * Takes about how many instances the build has, or 0 while the cache is not heard. Only the first
   * count can make a control, so no instance that has become warm turns into one.
   */
  public void see(int crowd) {
    if (crowd > 0 && (percent != BY_SIZE || crowd >= LARGE)) {
      isMeasured = true;
      isControl |= !isDrawn && lot < (percent != BY_SIZE ? percent / 100.0 : CONTROLS / crowd);
    }
    isDrawn |= crowd > 0;
  }

  public boolean isMeasured() {
    return isMeasured;
  }

  public boolean isControl() {
    return isControl;
  }
}
