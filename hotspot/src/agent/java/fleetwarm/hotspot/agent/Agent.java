package fleetwarm.hotspot.agent;

import java.io.File;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.net.URISyntaxException;
import java.util.Optional;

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
    try {
      Optional<Class<?>> instance = load("fleetwarm.hotspot.instance.Instance");
      if (instance.isPresent()) {
        // With this method's own parameters, reflection need generate no classes for the call.
        instance
            .get()
            .getMethod("start", String.class, Instrumentation.class)
            .invoke(null, options == null ? "" : options, instrumentation);
      }
    } catch (Exception | LinkageError e) {
      giveUp(e);
    }
  }

  /** In place of premain, {@code start.so} calls this, and then the next unless this gave null. */
  @SuppressWarnings("NullAway") // This class can have no library's annotation.
  public static Class<?> loadBareStart() {
    try {
      return load("fleetwarm.hotspot.instance.BareStart").orElse(null);
    } catch (Exception | LinkageError e) {
      giveUp(e);
      return null;
    }
  }

  public static void runBareStart(Class<?> start, String options) {
    try {
      start.getMethod("start", String.class).invoke(null, options == null ? "" : options);
    } catch (Exception | LinkageError e) {
      giveUp(e);
    }
  }

  /** Gives a class of the engine's, unless that is not to start. */
  private static Optional<Class<?>> load(String name)
      throws IOException, URISyntaxException, ClassNotFoundException {
    String told = System.clearProperty("fleetwarm.agent");
    // Our own tools inherit a variable that names the agent, and are not the service that it means.
    if (System.getProperty("fleetwarm.launcher") != null) {
      return Optional.empty();
    }
    if (started) {
      System.err.println("fleetwarm: the agent is named twice; only the first one's options count");
      return Optional.empty();
    }
    started = true;
    String platform = System.getProperty("os.name") + " " + System.getProperty("os.arch");
    String version = System.getProperty("java.vm.specification.version");
    boolean is21 = version.equals("21") && Boolean.getBoolean(TRIES_JDK_21);
    if (!(version.equals("25") || is21) || !platform.equals("Linux amd64")) {
      String found = version + " on " + platform;
      giveUp("shared code needs JDK 25 on Linux amd64, and this is JDK " + found);
      return Optional.empty();
    }
    File jar = new File(homeOf(told), is21 ? "hotspot-21.jar" : "hotspot.jar");
    return Optional.of(new EngineLoader(jar, ClassLoader.getPlatformClassLoader()).loadClass(name));
  }

  /** A class on the boot path does not know its jar, so the launcher tells it. */
  private static File homeOf(String told) throws URISyntaxException {
    File jar =
        told != null
            ? new File(told)
            : new File(Agent.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    return jar.getParentFile();
  }

  private static void giveUp(Throwable e) {
    giveUp(String.valueOf(e.getCause() != null ? e.getCause() : e));
  }

  private static void giveUp(String why) {
    System.err.println("fleetwarm: running as plain java: " + why);
  }
}
