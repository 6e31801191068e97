package fleetwarm.runtime;

/** The guest cannot go on. The message is one line for the user, and no guest handler sees it. */
public final class GuestFailure extends Error {
  public GuestFailure(String message) {
    super(message);
  }
}
