package fleetwarm.app.classpath;

import java.io.File;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds plugins at the moment that the guest asks for them, so one may be put in place while the
 * instance runs. A jar is read whole when it is first searched.
 */
public final class PluginPath {
  private final List<File> entries;
  private final Map<File, Map<String, byte[]>> jars = new HashMap<>();

  public PluginPath(@Nullable String path) {
    this.entries = path == null ? List.of() : SearchPath.entries(path);
  }

  public byte @Nullable [] classBytes(String internalName) throws IOException {
    // No class has a dot in its internal name, and ".." would lead out of a folder.
    if (internalName.indexOf('.') >= 0) {
      return null;
    }
    for (File entry : entries) {
      try {
        byte[] bytes = search(entry, internalName);
        if (bytes != null) {
          return bytes;
        }
      } catch (IOException e) {
        throw new IOException("cannot read " + entry + " on the plugin path: " + e.getMessage(), e);
      }
    }
    return null;
  }

  private byte @Nullable [] search(File entry, String internalName) throws IOException {
    Map<String, byte[]> jar = jars.get(entry);
    if (jar == null && entry.isFile()) {
      jar = ClassJar.read(entry);
      jars.put(entry, jar);
    }
    if (jar != null) {
      return jar.get(internalName);
    }
    File file = new File(entry, internalName + ClassFolder.SUFFIX);
    return file.isFile() ? ClassFolder.readClass(file) : null;
  }
}
