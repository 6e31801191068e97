package fleetwarm.app.classpath;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The syntax of a class path or plugin path, which is that of {@code java -cp}. */
final class SearchPath {
  private SearchPath() {}

  /**
   * Returns the folders and jars in order. {@code DIR/*} stands for that folder's jars. Symbolic
   * links are resolved now, as by {@code java}, so a deploy that turns one later changes nothing.
   */
  static List<File> entries(String path) throws IOException {
    List<File> entries = new ArrayList<>();
    for (String part : path.split(File.pathSeparator, -1)) {
      File entry = new File(part).getAbsoluteFile();
      if (entry.getName().equals("*")) {
        addJars(entry.getParentFile().getCanonicalFile(), entries);
      } else {
        entries.add(entry.getCanonicalFile());
      }
    }
    return entries;
  }

  private static void addJars(File folder, List<File> entries) throws IOException {
    String[] names = folder.list();
    if (names == null) {
      entries.add(folder); // Whoever reads it reports what is wrong with it.
      return;
    }
    Arrays.sort(names);
    for (String name : names) {
      if (name.endsWith(".jar") || name.endsWith(".JAR")) {
        entries.add(new File(folder, name).getCanonicalFile());
      }
    }
  }
}
