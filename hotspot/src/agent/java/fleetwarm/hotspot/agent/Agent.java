package fleetwarm.hotspot.agent;

import java.io.File;
import java.lang.instrument.Instrumentation;
import java.net.URISyntaxException;

/**
 * What the JVM starts as an agent, on any JDK from 11 on. It loads the rest apart from the service,
 * which so sees none of our classes, and none of the JDK's internals that are opened to them.
 */
public final class Agent {

  /**
   * With this property JDK 21 shares code as JDK 25 does. It is off because that JDK has not yet
   * passed all that a JVM must. Turn it on only to try it; see journal/porting-to-jdk-21.md.
   */
  private static final String TRIES_JDK_21 = "fleetwarm.jdk21";

  private static boolean started;

  private Agent() {}

  /** The options are those of {@code fleetwarm java}, with semicolons between the words. */
  public static void premain(String options, Instrumentation instrumentation) {
    String told = System.clearProperty("fleetwarm.agent");
    // Our own tools inherit a variable that names the agent, and are not the service that it means.
    if (System.getProperty("fleetwarm.launcher") != null) {
      return;
    }
    if (started) {
      System.err.println("fleetwarm: the agent is named twice; only the first one's options count");
      return;
    }
    started = true;
    try {
      String platform = System.getProperty("os.name") + " " + System.getProperty("os.arch");
      String version = System.getProperty("java.vm.specification.version");
      boolean is21 = version.equals("21") && Boolean.getBoolean(TRIES_JDK_21);
      if (!(version.equals("25") || is21) || !platform.equals("Linux amd64")) {
        String found = version + " on " + platform;
        giveUp("shared code needs JDK 25 on Linux amd64, and this is JDK " + found);
        return;
      }
      String words = options == null ? "" : options;
      File jar = new File(homeOf(told), is21 ? "hotspot-21.jar" : "hotspot.jar");
      // With this method's own parameters, reflection need generate no classes for the call.
      new EngineLoader(jar, ClassLoader.getPlatformClassLoader())
          .loadClass("fleetwarm.hotspot.instance.Instance")
          .getMethod("start", String.class, Instrumentation.class)
          .invoke(null, words, instrumentation);
    } catch (Exception | LinkageError e) {
      giveUp(String.valueOf(e.getCause() != null ? e.getCause() : e));
    }
  }

  /** A class on the boot path does not know its jar, so the launcher tells it. */
  private static File homeOf(String told) throws URISyntaxException {
    File jar =
        told != null
            ? new File(told)
            : new File(Agent.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    return jar.getParentFile();
  }

  private static void giveUp(String why) {
    System.err.println("fleetwarm: running as plain java: " + why);
  }
}
