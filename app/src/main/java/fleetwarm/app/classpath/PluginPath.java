package fleetwarm.app.classpath;

import java.io.File;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds plugins at the moment that the guest asks for them, so one may be put in place while the
 * instance runs. A jar is read whole when it is first searched.
 */
public final class PluginPath {
  private final List<File> entries;
  private final Map<File, Place.Contents> jars = new HashMap<>();

  public PluginPath(@Nullable String path) throws IOException {
    this.entries = path == null ? List.of() : SearchPath.entries(path);
  }

  public byte @Nullable [] classBytes(String internalName) throws IOException {
    // No class has a dot in its internal name, and ".." would lead out of a folder.
    if (internalName.indexOf('.') >= 0) {
      return null;
    }
    Set<File> searched = new HashSet<>();
    for (int i = 0; i < entries.size(); i++) {
      if (!jars.containsKey(entries.get(i))) {
        // A link that has appeared since the start is resolved once, like those that were there.
        entries.set(i, entries.get(i).getCanonicalFile());
      }
      Place place = new Place(entries.get(i), Place.Origin.COMMAND_LINE);
      byte[] bytes = search(place, internalName, searched);
      if (bytes != null) {
        return bytes;
      }
    }
    return null;
  }

  private byte @Nullable [] search(Place place, String internalName, Set<File> searched)
      throws IOException {
    Place.Contents jar = jars.get(place.file());
    try {
      if (jar == null && place.isJar()) {
        jar = ClassJar.read(place.file());
        jars.put(place.file(), jar);
      }
      if (jar == null) {
        File file = new File(place.file(), internalName + ClassFolder.SUFFIX);
        return place.isFolder() && file.isFile() ? ClassFolder.readClass(file) : null;
      }
    } catch (IOException e) {
      String what = "cannot read " + place.file() + " on the plugin path: ";
      throw new IOException(what + e.getMessage(), e);
    }
    if (!searched.add(place.file())) {
      return null; // Manifests may name each other.
    }
    byte[] bytes = jar.classes().get(internalName);
    for (int i = 0; bytes == null && i < jar.next().size(); i++) {
      bytes = search(jar.next().get(i), internalName, searched);
    }
    return bytes;
  }
}
