package fleetwarm.node;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;

/**
 * Proves that a node has not run since its last clean stop. No disk can, since it may have been set
 * back to a snapshot of that stop. So the stop leaves an empty file in the machine's memory, and
 * the next start takes it before it listens.
 */
final class StopTicket {
  /** A service's files in {@code /dev/shm} end with it under systemd, which names another place. */
  private static final String FOLDER =
      System.getenv().getOrDefault("RUNTIME_DIRECTORY", "/dev/shm");

  private StopTicket() {}

  static void leave(long run) throws IOException {
    Files.createFile(file(run).toPath());
  }

  /** Returns whether this is the first start after that run. */
  static boolean take(long run) {
    return file(run).delete();
  }

  private static File file(long run) {
    return new File(FOLDER, "fleetwarm-stop-" + Long.toHexString(run));
  }
}
