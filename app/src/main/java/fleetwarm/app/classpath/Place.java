package fleetwarm.app.classpath;

import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** A folder or jar to look for classes in, and how it came to be on the path. */
record Place(File file, Origin origin) {
  /** A manifest says which of the two it means, and {@code java} skips anything else there. */
  enum Origin {
    COMMAND_LINE,
    MANIFEST_FOLDER,
    MANIFEST_JAR
  }

  /**
   * What a place holds.
   *
   * @param classes by internal name
   * @param next the places that are searched right after this one
   */
  record Contents(Map<String, byte[]> classes, List<Place> next) {}

  boolean isFolder() {
    return origin != Origin.MANIFEST_JAR && file.isDirectory();
  }

  boolean isJar() throws IOException {
    return switch (origin) {
      case COMMAND_LINE -> file.exists() && !file.isDirectory();
      case MANIFEST_FOLDER -> false;
      case MANIFEST_JAR -> file.isFile() && ClassJar.isJar(file);
    };
  }
}
