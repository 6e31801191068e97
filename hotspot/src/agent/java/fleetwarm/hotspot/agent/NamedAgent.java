package fleetwarm.hotspot.agent;

/**
 * All that {@code agent.jar} holds. Earlier releases let a command name that jar, and a JVM does
 * not start if its agent is missing.
 */
public final class NamedAgent {
  private NamedAgent() {}

  public static void premain(String options) {
    System.err.println(
        "fleetwarm: agent.jar no longer does anything. Remove it and heap.so from the JVM's options,"
            + " and start the JVM with 'fleetwarm java' or LD_PRELOAD, as docs/launcher.md shows.");
  }
}
