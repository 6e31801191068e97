package fleetwarm.runtime.exec;

/**
 * Carries an {@code Error} that the host threw in work of its own for a guest, and that so left the
 * runtime sound. The guest gets its counterpart.
 */
public final class HostError extends RuntimeException {
  final Error error;

  public HostError(Error error) {
    super(null, error, false, false);
    this.error = error;
  }
}
