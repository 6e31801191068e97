package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.fingerprint.ClosedFile;
import fleetwarm.hotspot.fingerprint.Coverage;
import fleetwarm.hotspot.fingerprint.Inode;
import fleetwarm.hotspot.fingerprint.JdkImage;
import fleetwarm.hotspot.fingerprint.Location;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the file from which a class was loaded, if the fingerprint covered it or it is a plugin. It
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
      try {
        Jar jar = jarAt(agent, "");
        for (String entry : jar == null ? List.of(name + ".class") : jar.entriesFor(name)) {
          ParsedClass found = named(name, read(new Location(agent, ""), entry, false));
          if (found != null) {
            return found;
          }
        }
      } catch (IOException e) {
        // It vouches for nothing.
      }
    }
    return null;
  }

  private @Nullable ParsedClass inCodeSource(Class<?> type, String name) {
    try {
      String entry = name + ".class";
      boolean isPublic = declaredPublic.cover(type);
      String url = Location.urlOf(type);
      if (url != null) {
        return named(name, read(Location.of(url), entry, isPublic));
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
      File entry = new File(location.isEmpty() ? "." : location);
      byte[] bytes = read(new Location(entry, ""), name + ".class", isPublic);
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
      image =
          new JdkImage(new ClosedFile(new File(System.getProperty("java.home"), "lib/modules")));
    }
    return image;
  }

  /** The file of a class that the operator has called public need not be covered. */
  private byte @Nullable [] read(Location location, String entry, boolean isPublic)
      throws IOException {
    Coverage coverage = files.coverage();
    if (location.file().isDirectory()) {
      File file = new File(location.file(), entry);
      byte[] bytes = file.isFile() ? ClosedFile.readAll(file) : null;
      return bytes == null || isPublic || coverage.isPlugin(file) || coverage.hasClass(entry, bytes)
          ? bytes
          : null;
    }
    Jar outer = jarAt(location.file(), "");
    if (outer == null || !(isPublic || outer.mayTravel(location.file(), coverage))) {
      return null;
    }
    Jar nested = location.inner().isEmpty() ? outer : jarAt(location.file(), location.inner());
    return nested != null ? nested.read(entry) : outer.read(location.inner() + "/" + entry);
  }

  private @Nullable Jar jarAt(File file, String inner) throws IOException {
    Inode inode = Inode.of(file);
    String key = (inode == null ? 0 : inode.changedNs) + " " + file + "!" + inner;
    if (!jars.containsKey(key) && file.isFile()) {
      if (jars.size() > MOST_JARS) {
        jars.clear();
      }
      Jar outer = inner.isEmpty() ? null : jarAt(file, "");
      jars.put(key, outer == null ? new Jar(new ClosedFile(file)) : outer.nested(inner));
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
}
