package fleetwarm.node.disk;

/** A read or write failed. The node must stop, since it no longer knows what its disk holds. */
public final class DiskException extends RuntimeException {
  DiskException(String message) {
    super(message);
  }

  public DiskException(String message, Throwable cause) {
    super(message + ": " + cause.getMessage(), cause);
  }
}
