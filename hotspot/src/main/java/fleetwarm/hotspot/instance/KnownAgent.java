package fleetwarm.hotspot.instance;

import java.io.IOException;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;

/** The one other agent whose ways are known: OpenTelemetry's own, with no extension in its jar. */
final class KnownAgent {
  private KnownAgent() {}

  /** It loads only those of the JDK's classes that the JVM needs to start that agent. */
  static boolean isIn(JarFile jar) throws IOException {
    Manifest manifest = jar.getManifest();
    Attributes main = manifest == null ? new Attributes() : manifest.getMainAttributes();
    return "io.opentelemetry.javaagent.OpenTelemetryAgent".equals(main.getValue("Premain-Class"))
        && "OpenTelemetry".equals(main.getValue("Implementation-Vendor"))
        && !holdsExtensions(jar);
  }

  /** A jar need not have an entry for the folder itself. */
  private static boolean holdsExtensions(JarFile jar) {
    for (var entries = jar.entries(); entries.hasMoreElements(); ) {
      if (entries.nextElement().getName().startsWith("extensions/")) {
        return true;
      }
    }
    return false;
  }
}
