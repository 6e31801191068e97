package fleetwarm.hotspot.secrets;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.fingerprint.Inode;
import fleetwarm.hotspot.fingerprint.JdkImage;
import fleetwarm.hotspot.fingerprint.Region;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the file of the build from which a class was loaded: one that the fingerprint covered. It
 * asks no class loader and no URL handler.
 */
final class Originals {
  private static final int MOST_JARS = 500;

  private final ClassFiles files;
  private final Patterns declaredPublic;
  private final Map<String, @Nullable Jar> jars = new HashMap<>();
  private @Nullable JdkImage image;

  Originals(ClassFiles files, Patterns declaredPublic) {
    this.files = files;
    this.declaredPublic = declaredPublic;
  }

  /** Null for a class that was generated, and for one whose file is unreadable or not covered. */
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
    for (File agent : files.agentJars()) {
      for (String entry : List.of(name + ".class", "inst/" + name + ".classdata")) {
        try {
          ParsedClass found = named(name, read(agent.getPath(), entry, false));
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
      boolean isPublic = declaredPublic.cover(type);
      // Asking the boot loader's classes for their domain would set up permissions.
      CodeSource source =
          type.getClassLoader() == null ? null : type.getProtectionDomain().getCodeSource();
      URL url = source == null ? null : source.getLocation();
      if (url != null && !url.getProtocol().equals("jrt")) {
        String path = url.getFile();
        // A loader may or may not have escaped the path.
        byte[] bytes = read(unescape(path), entry, isPublic);
        return named(
            name, bytes == null && path.contains("%") ? read(path, entry, isPublic) : bytes);
      }
      String module = type.getModule().getName();
      if (module == null) {
        return onClassPath(name, isPublic);
      }
      return isPublic || files.coverage().hasModule(module)
          ? named(name, image().read(module, entry))
          : null;
    } catch (IOException e) {
      return null;
    }
  }

  /** A loader that defines the class path's classes anew often gives them no code source. */
  private @Nullable ParsedClass onClassPath(String name, boolean isPublic) throws IOException {
    for (String location : System.getProperty("java.class.path", "").split(File.pathSeparator)) {
      byte[] bytes = read(location.isEmpty() ? "." : location, name + ".class", isPublic);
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
   * The file of a class that the operator has called public need not be covered.
   */
  private byte @Nullable [] read(String location, String entry, boolean isPublic)
      throws IOException {
    String path = location.substring(schemeEnd(location));
    File whole = new File(path);
    if (whole.isDirectory()) {
      File file = new File(whole, entry);
      byte[] bytes = file.isFile() ? new Region(file).read(0, file.length()) : null;
      return bytes == null || isPublic || files.coverage().hasClass(entry, bytes)
          ? bytes
          : lacking(whole, file);
    }
    String[] parts = whole.isFile() ? new String[] {path} : path.replace("/!", "!/").split("!");
    File file = new File(parts[0]);
    String inner = parts.length < 2 ? "" : trimSlashes(parts[1]);
    Jar outer = jarAt(file, "");
    if (outer == null) {
      return null;
    }
    Jar nested = inner.isEmpty() ? outer : jarAt(file, inner);
    byte[] bytes = nested != null ? nested.read(entry) : outer.read(inner + "/" + entry);
    return bytes == null
            || isPublic
            || files.coverage().hasClass(entry, bytes)
            || (nested != null && nested.isIn(files.coverage()))
            || outer.isIn(files.coverage())
        ? bytes
        : lacking(file, file);
  }

  private byte @Nullable [] lacking(File root, File file) {
    if (files.coverage().couldHave(file)) {
      files.lacks(root);
    }
    return null;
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

  private @Nullable Jar jarAt(File file, String inner) throws IOException {
    Inode inode = Inode.of(file);
    String key = (inode == null ? 0 : inode.changedNs) + " " + file + "!" + inner;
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
    for (File file : files.agentJars()) {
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
}
