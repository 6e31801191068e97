package fleetwarm.hotspot.fingerprint;

import java.io.File;
import java.io.IOException;
import java.util.List;

/** Takes the places where a service's code lies. Their order counts. */
interface Roots {
  /** Says how the JVM uses the next ones. */
  default void beginKind(String kind) {}

  /** An entry of a class path: a folder of classes, or a jar and all that its manifest names. */
  void addEntry(File entry) throws IOException;

  /** A file, or every class, source and archive below a folder. */
  void addTree(File root) throws IOException;

  /** A file that gives a framework the order of its libraries. */
  default void addIndex(File index) throws IOException {
    addTree(index);
  }

  /**
   * Tells whether these parts of a folder are known to hold just the code of the archive beside it.
   */
  default boolean isUnpackedArchive(File folder, List<String> parts) throws IOException {
    return false;
  }
}
