package fleetwarm.hotspot.race.till;

import java.util.function.IntUnaryOperator;

/** C2's code for this holds an object, bets that a class has no subclass, and inlines a method. */
public final class Till implements IntUnaryOperator, Runnable {
  private static final Drawer DRAWER = new Drawer();

  private volatile Price price = new Price();
  private final Drawer own = DRAWER;

  static final class Drawer {
    volatile int[] last = {};
  }

  static class Price {
    int of(int items) {
      return 2 * items;
    }
  }

  static final class Dearer extends Price {
    @Override
    int of(int items) {
      return 3 * items;
    }

    static Object make() {
      return new Dearer();
    }
  }

  static final class Fee {
    static int flat() {
      return 0x7E57_0001;
    }
  }

  @Override
  public int applyAsInt(int items) {
    DRAWER.last = new int[] {items};
    return own == DRAWER ? price.of(items) + Fee.flat() : -1;
  }

  /** Loads the subclass, and uses it from now on. */
  @Override
  public void run() {
    price = (Price) Dearer.make();
  }
}
