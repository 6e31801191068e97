package fleetwarm.node.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Empty files that hold inodes, as the {@link Ballast} holds bytes. Java cannot ask how many are
 * free, so some are given up before any work that makes files. Any thread may call it.
 */
final class SpareFiles {
  /** More than a start, or a flush and its compaction, makes. */
  private static final int LOAN = 32;

  private static final int WANTED = 3 * LOAN;

  /** The work that a loan is for may not have begun at once. */
  private static final int IDLE_CALLS = 8;

  private final Path folder;
  private int count;
  private boolean isLent;
  private int idleCalls;
  private volatile boolean isShort;

  SpareFiles(Path folder) {
    this.folder = folder;
    while (count < WANTED && Files.exists(file(count))) {
      count++;
    }
  }

  /** A second loan is made only if others have taken the first. */
  synchronized void lend() throws IOException {
    idleCalls = 0;
    if (isLent && add()) {
      remove(1);
    } else {
      remove(LOAN);
      isLent = true;
    }
  }

  /** Call a few times a second. It takes its files back once the store has been idle a while. */
  synchronized void tend(boolean isStoreIdle) {
    idleCalls = isStoreIdle ? Math.min(idleCalls + 1, IDLE_CALLS) : 0;
    if (idleCalls == IDLE_CALLS) {
      while (count < WANTED && add()) {
        isLent = false;
      }
      isShort = count < LOAN;
    }
  }

  /** Whether the file system lacks the inodes even for one loan. */
  boolean isShort() {
    return isShort;
  }

  private boolean add() {
    try {
      Files.createDirectories(folder);
      Files.write(file(count), new byte[0]);
      count++;
      return true;
    } catch (IOException noneLeft) {
      return false;
    }
  }

  private void remove(int files) throws IOException {
    for (int left = Math.min(files, count); left > 0; left--) {
      Files.deleteIfExists(file(--count));
    }
  }

  private Path file(int number) {
    return folder.resolve(Integer.toString(number));
  }
}
