package fleetwarm.lab.fuzz.process;

/** Something that the system promises did not hold. An error, so that the runtime lets it pass. */
public final class Fault extends AssertionError {
  public Fault(String message) {
    super(message);
  }
}
