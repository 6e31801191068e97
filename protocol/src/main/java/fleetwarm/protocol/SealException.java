package fleetwarm.protocol;

/** A frame that does not open: another key or format version, or bytes that were changed. */
public final class SealException extends RuntimeException {
  SealException(String message) {
    super(message);
  }
}
