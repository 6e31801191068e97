package fleetwarm.hotspot.standin;

import java.util.concurrent.atomic.AtomicInteger;

/** A boolean that changes atomically. */
public final class Flag {
  private final AtomicInteger bit = new AtomicInteger();

  public boolean get() {
    return bit.get() != 0;
  }

  public void set(boolean value) {
    bit.set(value ? 1 : 0);
  }

  public boolean getAndSet(boolean value) {
    return bit.getAndSet(value ? 1 : 0) != 0;
  }
}
