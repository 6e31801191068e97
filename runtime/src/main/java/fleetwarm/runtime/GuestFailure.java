package fleetwarm.runtime;

/** The guest cannot go on. The message is one line for the user, and no guest handler sees it. */
public final class GuestFailure extends Error {
  public GuestFailure(String message) {
    // A damaged class file or a guest's exception can put any character into the message.
    super(message.replaceAll("\\p{Cntrl}", " "));
  }
}
