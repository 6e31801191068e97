package fleetwarm.codec;

/** Bytes that are truncated, out of range or otherwise not what their format allows. */
public final class MalformedException extends RuntimeException {
  public MalformedException(String message) {
    super(message);
  }
}
