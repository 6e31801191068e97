package fleetwarm.protocol;

/**
 * A <em>proviso</em> is a condition on all code of a build. It is an entry of one special routine,
 * and a pack has every variant of that before any other entry. The runtime says what its bytes
 * mean.
 */
public final class Provisos {
  public static final String ROUTINE = "\1proviso";

  private Provisos() {}
}
