package fleetwarm.app.classpath;

import java.io.File;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The syntax of a class path or plugin path, which is that of {@code java -cp}. */
final class SearchPath {
  private SearchPath() {}

  /** Returns the folders and jars in order. {@code DIR/*} stands for that folder's jars. */
  static List<File> entries(String path) {
    List<File> entries = new ArrayList<>();
    for (String part : path.split(File.pathSeparator, -1)) {
      File entry = new File(part.isEmpty() ? "." : part);
      if (entry.getName().equals("*")) {
        addJars(entry.getAbsoluteFile().getParentFile(), entries);
      } else {
        entries.add(entry);
      }
    }
    return entries;
  }

  private static void addJars(File folder, List<File> entries) {
    String[] names = folder.list();
    if (names == null) {
      entries.add(folder); // Whoever reads it reports what is wrong with it.
      return;
    }
    Arrays.sort(names);
    for (String name : names) {
      if (name.endsWith(".jar") || name.endsWith(".JAR")) {
        entries.add(new File(folder, name));
      }
    }
  }
}
