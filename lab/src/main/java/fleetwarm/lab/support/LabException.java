package fleetwarm.lab.support;

/** A failure whose message tells the user all there is to know, so that no stack trace is shown. */
public final class LabException extends RuntimeException {
  public LabException(String message) {
    super(message);
  }
}
