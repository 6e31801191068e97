package fleetwarm.node.disk;

import fleetwarm.node.replica.Quotas;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;

/**
 * A file that only holds room. A store must write before it can delete, so one whose disk others
 * have filled could otherwise neither take a retirement nor free anything. Any thread may call it.
 */
final class Ballast {
  private static final int STEP_BYTES = 1 << 20;

  /** One call takes all the room that a new store needs for its next start. */
  private static final int STEPS_PER_CALL = 24;

  /** What a retire frees on a full disk is for publishes, so this much of it is left to them. */
  private static final long SPARED_BYTES = 256 << 20;

  private final Path path;

  /** An empty file that keeps {@link #hasMetAFullDisk} over a restart. */
  private final Path mark;

  private long lentBytes;
  private boolean hasMetAFullDisk;

  Ballast(Path path) {
    this.path = path;
    mark = path.resolveSibling(path.getFileName() + ".short");
    hasMetAFullDisk = Files.exists(mark);
  }

  /** The room that there is, with all that it could give. */
  synchronized long roomBytes() {
    return freeBytes() + bytes();
  }

  /** Shrinks until so much is free, or nothing of it is left. */
  synchronized void lend(long wantedFreeBytes) throws IOException {
    long lacking = Math.min(wantedFreeBytes - freeBytes(), bytes());
    if (lacking > 0) {
      resize(bytes() - lacking);
      lentBytes += lacking;
    }
  }

  /**
   * Gets nearer to a size. It takes back what it has lent as soon as more than {@code keptBytes}
   * are free, but takes new room only from a disk that is not full.
   */
  void approach(long wantedBytes, long keptBytes) {
    try {
      for (int steps = 0; steps < STEPS_PER_CALL && step(wantedBytes, keptBytes); ) {
        steps++;
      }
    } catch (IOException filledMeanwhile) {
      // It holds no data, and the next call tries again.
    }
  }

  private synchronized boolean step(long wantedBytes, long keptBytes) throws IOException {
    if (bytes() >= wantedBytes) {
      lentBytes = 0;
      noteFullDisk(false);
      if (bytes() > 2 * wantedBytes + STEP_BYTES) {
        resize(wantedBytes);
      }
      return false;
    }
    long reserveBytes = Quotas.RESERVE_BYTES + (hasMetAFullDisk ? SPARED_BYTES : 0);
    if (freeBytes() - STEP_BYTES < (lentBytes > 0 ? keptBytes : reserveBytes)) {
      noteFullDisk(true);
      return false;
    }
    byte[] noise = new byte[STEP_BYTES]; // A file system may compress anything else.
    new SplittableRandom().nextBytes(noise);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(file.length());
      file.write(noise);
    }
    lentBytes = Math.max(0, lentBytes - STEP_BYTES);
    return true;
  }

  private void noteFullDisk(boolean hasMet) throws IOException {
    hasMetAFullDisk = hasMet;
    if (!hasMet) {
      Files.deleteIfExists(mark);
    } else if (!Files.exists(mark)) {
      Files.createFile(mark);
    }
  }

  private void resize(long bytes) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(bytes);
    }
  }

  long bytes() {
    return path.toFile().length();
  }

  long freeBytes() {
    return path.resolveSibling("").toFile().getUsableSpace();
  }
}
