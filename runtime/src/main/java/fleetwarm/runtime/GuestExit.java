package fleetwarm.runtime;

/** The guest called {@code System.exit}. It unwinds every guest frame without running handlers. */
public final class GuestExit extends Error {
  private final int status;

  public GuestExit(int status) {
    super(null, null, false, false);
    this.status = status;
  }

  public int status() {
    return status;
  }
}
