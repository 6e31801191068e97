package fleetwarm.hotspot.vm;

/** An agent has redefined a class, so nothing that a {@link Vm} has read can be trusted. */
public final class Redefined extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Redefined() {
    super("a class has been redefined", null, false, false);
  }
}
