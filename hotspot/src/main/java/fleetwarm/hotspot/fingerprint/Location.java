package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.net.URL;
import java.security.CodeSource;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Where a loader says that it has found a class. No loader and no URL handler is asked.
 *
 * @param file a folder, a jar or a source, which may not exist
 * @param inner a jar or a folder within that jar, or ""
 */
public record Location(File file, String inner) {
  /** Null for a class of the runtime image, and if the loader has not said. */
  public static @Nullable String urlOf(Class<?> type) {
    // Asking the boot loader's classes for their domain would set up permissions.
    CodeSource source =
        type.getClassLoader() == null ? null : type.getProtectionDomain().getCodeSource();
    URL url = source == null ? null : source.getLocation();
    return url == null || url.getProtocol().equals("jrt") ? null : url.getFile();
  }

  /**
   * A URL may wrap others, and go on within an archive, as {@code jar:nested:/app.jar/!lib/a.jar!/}
   * does. A loader may or may not have escaped the path.
   */
  public static Location of(String url) {
    String path = url;
    while (path.indexOf(':') > 0 && Manifest.isScheme(path.substring(0, path.indexOf(':')))) {
      path = path.substring(path.indexOf(':') + 1);
    }
    if (path.startsWith("//") && path.indexOf('/', 2) > 0 && existing(path) == null) {
      path = path.substring(path.indexOf('/', 2)); // It began with a host.
    }
    Location found = existing(unescape(path));
    found = found == null ? existing(path) : found;
    return found == null ? new Location(new File(unescape(path).split("!", -1)[0]), "") : found;
  }

  /**
   * Tells whether a generator has made it up, as Groovy does {@code file:/groovy/shell}: it names
   * neither a folder nor a file of code, and not even the first folder of its path is there.
   */
  public static boolean isMadeUp(String url) {
    int end = url.indexOf('/', "file:/".length());
    return url.startsWith("file:/")
        && end > 0
        && !url.endsWith("/")
        && !url.contains(".")
        && !url.contains("%")
        && !new File(url.substring("file:".length(), end)).exists();
  }

  /** Tells whether it is a folder without the file of a class. */
  public boolean lacks(String className) {
    return file.isDirectory() && !classFile(className).isFile();
  }

  File classFile(String className) {
    return new File(file, className.replace('.', '/').concat(".class"));
  }

  public boolean isArchive() {
    return Archive.isArchive(file.getName()) && file.isFile();
  }

  private static @Nullable Location existing(String path) {
    if (new File(path).exists()) {
      return new Location(new File(path), "");
    }
    for (int at = 0; at < path.length(); at++) {
      boolean isBorder = "!*#".indexOf(path.charAt(at)) >= 0;
      if (isBorder && new File(path.substring(0, at)).isFile()) {
        String inner = new File("/", path.substring(at + 1).split("!", -1)[0]).getPath();
        return new Location(new File(path.substring(0, at)), inner.substring(1));
      }
    }
    return null;
  }

  private static String unescape(String path) {
    if (!path.contains("%")) {
      return path;
    }
    byte[] escaped = path.getBytes(UTF_8);
    ByteArrayOutputStream plain = new ByteArrayOutputStream();
    int at = 0;
    while (at < escaped.length) {
      boolean isEscape =
          escaped[at] == '%'
              && at + 2 < escaped.length
              && HexFormat.isHexDigit(escaped[at + 1])
              && HexFormat.isHexDigit(escaped[at + 2]);
      plain.write(
          isEscape
              ? HexFormat.fromHexDigit(escaped[at + 1]) << 4
                  | HexFormat.fromHexDigit(escaped[at + 2])
              : escaped[at]);
      at += isEscape ? 3 : 1;
    }
    return plain.toString(UTF_8);
  }
}
