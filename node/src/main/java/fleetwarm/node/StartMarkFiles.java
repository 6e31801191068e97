package fleetwarm.node;

import fleetwarm.node.replica.StartMarks;
import java.io.File;
import java.io.IOException;
import org.slf4j.Logger;

/**
 * Keeps each mark as an empty file in the machine's memory, which no snapshot of a disk reaches.
 */
record StartMarkFiles(Logger log) implements StartMarks {
  /** A service's files in {@code /dev/shm} end with it under systemd, which names another place. */
  private static final String FOLDER =
      System.getenv().getOrDefault("RUNTIME_DIRECTORY", "/dev/shm");

  @Override
  public boolean leaveAfter(long run) {
    try {
      return file(run).createNewFile();
    } catch (IOException e) {
      log.warn("cannot mark this start in {}: {}", FOLDER, e.getMessage());
      return true;
    }
  }

  @Override
  public void clearAfter(long run) {
    var unused = file(run).delete();
  }

  private static File file(long run) {
    return new File(FOLDER, "fleetwarm-after-" + Long.toHexString(run));
  }
}
