package fleetwarm.hotspot.secrets;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the file from which a class was loaded. It asks no class loader and no URL handler. */
final class Originals {
  private static final int MOST_JARS = 500;

  private final List<File> agentJars;
  private final long processStartMs = processStartMs();
  private final Map<String, @Nullable Jar> jars = new HashMap<>();
  private @Nullable JdkImage image;

  Originals(List<File> agentJars) {
    this.agentJars = agentJars;
  }

  /** Null for a class that was generated, and for one whose file cannot be read. */
  @Nullable ParsedClass of(Class<?> type) {
    if (type.isHidden()) {
      return null;
    }
    String name = type.getName().replace('.', '/');
    ParsedClass original = inCodeSource(type, name);
    return original != null ? original : inAgentJars(name);
  }

  /**
   * Agents inject their helpers into any loader. Most hide them from the class path by a suffix.
   */
  @Nullable ParsedClass inAgentJars(String name) {
    for (File agent : agentJars) {
      for (String entry : List.of(name + ".class", "inst/" + name + ".classdata")) {
        try {
          ParsedClass found = named(name, read(agent.getPath(), entry));
          if (found != null) {
            return found;
          }
        } catch (IOException e) {
          break;
        }
      }
    }
    return null;
  }

  private @Nullable ParsedClass inCodeSource(Class<?> type, String name) {
    try {
      String entry = name + ".class";
      // Asking the boot loader's classes for their domain would set up permissions.
      CodeSource source =
          type.getClassLoader() == null ? null : type.getProtectionDomain().getCodeSource();
      URL url = source == null ? null : source.getLocation();
      if (url != null && !url.getProtocol().equals("jrt")) {
        String path = url.getFile();
        // A loader may or may not have escaped the path.
        byte[] bytes = read(unescape(path), entry);
        return named(name, bytes == null && path.contains("%") ? read(path, entry) : bytes);
      }
      String module = type.getModule().getName();
      return module == null ? onClassPath(name) : named(name, image().read(module, entry));
    } catch (IOException e) {
      return null;
    }
  }

  /** A loader that defines the class path's classes anew often gives them no code source. */
  private @Nullable ParsedClass onClassPath(String name) throws IOException {
    for (String location : System.getProperty("java.class.path", "").split(File.pathSeparator)) {
      byte[] bytes = read(location.isEmpty() ? "." : location, name + ".class");
      if (bytes != null) {
        return named(name, bytes);
      }
    }
    return null;
  }

  private static @Nullable ParsedClass named(String name, byte @Nullable [] bytes) {
    try {
      ParsedClass file = bytes == null ? null : new ParsedClass(bytes);
      return file != null && file.name().equals(name) ? file : null;
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      return null; // Not a class file.
    }
  }

  private JdkImage image() throws IOException {
    if (image == null) {
      image = new JdkImage(new File(System.getProperty("java.home"), "lib/modules"));
    }
    return image;
  }

  /**
   * A location is a folder, a jar, or a jar or a folder within a jar. Spring Boot writes the latter
   * as {@code nested:/app.jar/!lib/a.jar!/}, or before 3.2 as {@code file:/app.jar!/lib/a.jar!/}.
   */
  private byte @Nullable [] read(String location, String entry) throws IOException {
    String path = location.substring(schemeEnd(location));
    File whole = new File(path);
    if (whole.isDirectory()) {
      return readLoose(new File(whole, entry));
    }
    String[] parts = whole.isFile() ? new String[] {path} : path.replace("/!", "!/").split("!");
    Jar jar = jarAt(new File(parts[0]), "");
    String inner = parts.length < 2 ? "" : trimSlashes(parts[1]);
    if (jar == null || inner.isEmpty()) {
      return jar == null ? null : jar.read(entry);
    }
    Jar nested = jarAt(new File(parts[0]), inner);
    return nested != null ? nested.read(entry) : jar.read(inner + "/" + entry);
  }

  private static int schemeEnd(String location) {
    return location.startsWith("file:") || location.startsWith("nested:")
        ? location.indexOf(':') + 1
        : 0;
  }

  private static String trimSlashes(String path) {
    String rest = path.startsWith("/") ? path.substring(1) : path;
    return rest.endsWith("/") ? rest.substring(0, rest.length() - 1) : rest;
  }

  /** A class file that was written while this process ran is some compiler's, such as JSP's. */
  private byte @Nullable [] readLoose(File file) throws IOException {
    long written = file.lastModified();
    boolean isNew = written > processStartMs && written <= System.currentTimeMillis();
    return isNew || !file.isFile() ? null : contentOf(file);
  }

  private @Nullable Jar jarAt(File file, String inner) throws IOException {
    String key = file.lastModified() + " " + file.length() + " " + file + "!" + inner;
    if (!jars.containsKey(key) && file.isFile()) {
      if (jars.size() > MOST_JARS) {
        jars.clear();
      }
      Jar outer = inner.isEmpty() ? null : jarAt(file, "");
      jars.put(key, outer == null ? new Jar(new Region(file)) : outer.nested(inner));
    }
    return jars.get(key);
  }

  /** The agents' jars that can be read. */
  List<Jar> agents() {
    List<Jar> readable = new ArrayList<>();
    for (File file : agentJars) {
      try {
        Jar jar = jarAt(file, "");
        if (jar != null) {
          readable.add(jar);
        }
      } catch (IOException e) {
        // It vouches for nothing.
      }
    }
    return readable;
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

  /** Linux counts both the machine's and the process's age in hundredths of a second. */
  private static long processStartMs() {
    try {
      String stat = new String(contentOf(new File("/proc/self/stat")), UTF_8);
      long started = Long.parseLong(stat.substring(stat.lastIndexOf(')') + 2).split(" ")[19]);
      String uptime = new String(contentOf(new File("/proc/uptime")), UTF_8).split(" ")[0];
      long ageMs = 10 * (Long.parseLong(uptime.replace(".", "")) - started);
      return System.currentTimeMillis() - Math.max(0, ageMs);
    } catch (IOException e) {
      return 0; // No loose class file is then known to be older.
    }
  }

  private static byte[] contentOf(File file) throws IOException {
    try (InputStream in = new FileInputStream(file)) {
      return in.readAllBytes();
    }
  }
}
