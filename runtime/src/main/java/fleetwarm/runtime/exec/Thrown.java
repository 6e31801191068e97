package fleetwarm.runtime.exec;

import fleetwarm.runtime.model.GuestObject;

/** Carries a guest's throwable up the host's stack. */
public final class Thrown extends RuntimeException {
  public final transient GuestObject throwable;

  public Thrown(GuestObject throwable) {
    super(null, null, false, false);
    this.throwable = throwable;
  }
}
