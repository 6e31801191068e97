package fleetwarm.hotspot.machine;

/**
 * In the agent's jar, the names of members end in a mark that no name in Java can have, and so do
 * literals that look like names. {@code packaging.PrivateNames} puts it there, and says why.
 */
public final class Marked {
  public static final String MARK = "'";

  private Marked() {}
}
