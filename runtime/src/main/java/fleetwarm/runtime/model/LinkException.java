package fleetwarm.runtime.model;

/** A module or member is missing, damaged or outside what guest programs may use. */
public final class LinkException extends RuntimeException {
  public LinkException(String message) {
    super(message, null, false, false);
  }
}
