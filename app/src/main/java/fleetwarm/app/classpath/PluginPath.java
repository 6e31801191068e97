package fleetwarm.app.classpath;

import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds plugins at the moment that the guest asks for them, so one may be put in place while the
 * instance runs. A jar is read whole when it is first searched. What cannot be read is passed over,
 * as under java, and tried again at the next search: it may be half copied. A damaged class is
 * missing, and hides those of its name in later places.
 */
public final class PluginPath {
  private final List<File> entries;
  private final Map<File, Place.Contents> jars = new HashMap<>();
  private final Set<File> unreadable = new HashSet<>();
  private final PrintStream log;

  public PluginPath(@Nullable String path) throws IOException {
    this(path, System.err);
  }

  PluginPath(@Nullable String path, PrintStream log) throws IOException {
    this.log = log;
    this.entries = path == null ? List.of() : SearchPath.entries(path);
  }

  public byte @Nullable [] classBytes(String internalName) {
    // No class has a dot in its internal name, and ".." would lead out of a folder.
    if (internalName.indexOf('.') >= 0) {
      return null;
    }
    Set<File> searched = new HashSet<>();
    for (int i = 0; i < entries.size(); i++) {
      if (!jars.containsKey(entries.get(i))) {
        // A link that has appeared since the start is resolved once, like those that were there.
        try {
          entries.set(i, entries.get(i).getCanonicalFile());
        } catch (IOException e) {
          passOver(entries.get(i), e);
          continue;
        }
      }
      Place place = new Place(entries.get(i), Place.Origin.COMMAND_LINE);
      byte[] bytes = search(place, internalName, searched);
      if (bytes == ClassJar.DAMAGED) {
        return null;
      } else if (bytes != null) {
        return bytes;
      }
    }
    return null;
  }

  private byte @Nullable [] search(Place place, String internalName, Set<File> searched) {
    Place.Contents jar = jars.get(place.file());
    try {
      if (jar == null && place.isJar()) {
        boolean isWhole = ClassJar.isWhole(place.file());
        jar = ClassJar.readEach(place.file());
        if (isWhole && !jar.classes().containsValue(ClassJar.DAMAGED)) {
          jars.put(place.file(), jar);
        }
      }
      if (jar == null) {
        File file = new File(place.file(), internalName + ClassFolder.SUFFIX);
        return place.isFolder() && file.isFile() ? ClassFolder.readClass(file) : null;
      }
    } catch (IOException e) {
      passOver(place.file(), e);
      return null;
    }
    if (!searched.add(place.file())) {
      return null; // Manifests may name each other.
    }
    byte[] bytes = jar.classes().get(internalName);
    if (bytes == ClassJar.DAMAGED && unreadable.add(new File(place.file(), internalName))) {
      log.println("fleetwarm: the class " + internalName + " is damaged in " + place.file());
    }
    for (int i = 0; bytes == null && i < jar.next().size(); i++) {
      bytes = search(jar.next().get(i), internalName, searched);
    }
    return bytes;
  }

  private void passOver(File file, IOException why) {
    if (unreadable.add(file)) {
      log.println("fleetwarm: passing over " + file + " on the plugin path: " + why.getMessage());
    }
  }
}
