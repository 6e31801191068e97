package fleetwarm.node.disk;

import org.jspecify.annotations.Nullable;

/**
 * Keys in unsigned byte order, none starting with 0xFE or 0xFF. Whatever a read returns would
 * survive a power loss.
 */
public interface Disk {
  /** Receives the pairs of a scan. */
  interface Visitor {
    /** Returns whether the scan should go on. */
    boolean visit(byte[] key, byte[] value);
  }

  byte @Nullable [] get(byte[] key);

  boolean contains(byte[] key);

  /** Visits the keys that start with {@code prefix}, from {@code from} on, as of one instant. */
  void scan(byte[] prefix, byte[] from, Visitor visitor);

  /**
   * Writes all of the batch or none, and later runs {@code whenDurable} on the replica thread. The
   * caller must wait for that before its next commit. A write that fails stops the node instead. By
   * then {@link #lacksFiles} is up to date, which is all that an empty batch does.
   */
  void commit(Batch batch, Runnable whenDurable);

  /** A number that stays the same for these files, and most likely differs for a copy of them. */
  long placeId();

  /** Whether this store is known to stand in for one that was damaged or deleted. */
  default boolean replacesDamaged() {
    return false;
  }

  /** Whether a read or a commit is long overdue. Any thread may ask, and does not wait. */
  default boolean isStalled() {
    return false;
  }

  /** Whether files are gone that the next start needs. Any thread may ask, and does not wait. */
  default boolean lacksFiles() {
    return false;
  }

  /** The room that the file system has left. */
  long freeBytes();

  /** Whether a commit of this size would leave the store what it needs to go on. */
  default boolean hasRoomFor(long bytes) {
    return bytes < freeBytes();
  }
}
