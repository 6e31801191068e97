package fleetwarm.app.classpath;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Reads class files from a folder tree. */
final class ClassFolder {
  static final String SUFFIX = ".class";

  /** No class file comes near this size; one that claims to is damaged. */
  static final int MAX_CLASS_BYTES = 64 << 20;

  private final Map<String, byte[]> classes = new HashMap<>();
  private final Set<String> ancestors = new HashSet<>();
  private final Map<String, File> unlisted;

  private ClassFolder(Map<String, File> unlisted) {
    this.unlisted = unlisted;
  }

  /** Returns every class under {@code folder}, by internal name. */
  static Map<String, byte[]> read(File folder) throws IOException {
    Map<String, File> unlisted = new HashMap<>();
    Map<String, byte[]> classes = read(folder, unlisted);
    if (!unlisted.isEmpty()) {
      throw new IOException("cannot list " + unlisted.values().iterator().next());
    }
    return classes;
  }

  /** The same, but it notes each folder that may be entered and not listed, by its path below. */
  static Map<String, byte[]> read(File folder, Map<String, File> unlisted) throws IOException {
    ClassFolder reader = new ClassFolder(unlisted);
    reader.walk(folder, "");
    return reader.classes;
  }

  static byte[] readClass(File file) throws IOException {
    try (InputStream in = new FileInputStream(file)) {
      if (in.available() > MAX_CLASS_BYTES) {
        throw new IOException(file + " is larger than 64 MiB");
      }
      return in.readAllBytes();
    }
  }

  static String withoutSuffix(String fileName) {
    return fileName.substring(0, fileName.length() - SUFFIX.length());
  }

  private void walk(File folder, String prefix) throws IOException {
    String realPath = folder.getCanonicalPath();
    if (!ancestors.add(realPath)) {
      return; // A symbolic link that leads back up.
    }
    String[] names = folder.list();
    if (names == null) {
      // Java loads nothing from a folder that it may not enter. canExecute ignores capabilities.
      if (!folder.isDirectory() || new File(folder, ".").exists()) {
        unlisted.put(prefix, folder);
      }
      names = new String[0];
    }
    for (String name : names) {
      File file = new File(folder, name);
      if (name.endsWith(SUFFIX) && file.isFile()) {
        classes.put(prefix + withoutSuffix(name), readClass(file));
      } else if (file.isDirectory()) {
        walk(file, prefix + name + "/");
      }
    }
    ancestors.remove(realPath);
  }
}
