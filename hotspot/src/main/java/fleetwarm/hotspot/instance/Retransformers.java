package fleetwarm.hotspot.instance;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.jar.JarFile;

/**
 * Knows the agent for which our start need not wait: OpenTelemetry's. It goes through the classes
 * that are loaded when it adds its transformer, so it misses none of ours. And its {@code premain}
 * is half of a service's boot. See journal/before-another-agent.md.
 */
final class Retransformers {
  private static final String OPTION = "-javaagent:";

  /** These can bring extensions, which may add a transformer of any kind. */
  private static final List<String> SETTINGS =
      List.of(
          "otel.javaagent.extensions",
          "otel.javaagent.experimental.extensions",
          "otel.javaagent.experimental.initializer.jar",
          "otel.javaagent.configuration-file");

  private Retransformers() {}

  /** Takes the JVM's options, in which one agent is ours. */
  static boolean areAllOtherAgents(List<String> options) {
    int known = 0;
    for (String option : options) {
      if (option.startsWith(OPTION)) {
        // Its arguments can make any of those settings.
        known += !option.contains("=") && isKnown(option.substring(OPTION.length())) ? 1 : 0;
      }
    }
    return known == Arrival.countAgents(options) - 1 && !mayHaveExtensions();
  }

  private static boolean isKnown(String path) {
    try (JarFile jar = new JarFile(path, /* verify= */ false)) {
      return KnownAgent.isIn(jar);
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean mayHaveExtensions() {
    for (String setting : SETTINGS) {
      String variable = setting.toUpperCase(Locale.ROOT).replace('.', '_').replace('-', '_');
      if (System.getProperty(setting) != null || System.getenv(variable) != null) {
        return true;
      }
    }
    return false;
  }
}
