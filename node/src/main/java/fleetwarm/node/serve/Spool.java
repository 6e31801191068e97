package fleetwarm.node.serve;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import fleetwarm.node.replica.Quotas;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The files that hold packs and feeds, and the room for them. They have no names, so they end with
 * the process however that ends, and are never synced. Any thread may call.
 */
public final class Spool implements AutoCloseable {
  /** A build at its quota fits under two keys, while its next pack is being pressed. */
  private static final int BUILDS_OF_ROOM = 5;

  private static final long LEAST_LIMIT_BYTES = 1L << 30;

  /** The part of the reserve that packs leave to the store. */
  private static final long STORE_RESERVE_BYTES = Quotas.RESERVE_BYTES / 2;

  /** So much may always be written, so that a node on a nearly full disk still serves. */
  private static final long ALLOWANCE_BYTES = 32 << 20;

  private static final long PAUSE_AFTER_FAILURE_MS = 5_000;

  private final Path path;
  private final long limitBytes;
  private final int maxFiles;
  private final LongSupplier freeBytes;
  private final LongSupplier clockMs;
  private final Set<FileChannel> files = new HashSet<>();
  private long bytes;
  private long pausedUntilMs;
  private long starvedUntilMs;
  private long turnedAwayUntilMs;

  public Spool(
      Path folder, Quotas quotas, int maxFiles, LongSupplier freeBytes, LongSupplier clockMs) {
    this.maxFiles = maxFiles;
    this.freeBytes = freeBytes;
    this.clockMs = clockMs;
    path = folder.resolve("pack");
    long largestBuild = Math.min(Math.min(quotas.buildBytes(), quotas.diskBytes()), 1L << 50);
    limitBytes = Math.max(LEAST_LIMIT_BYTES, BUILDS_OF_ROOM * largestBuild);
    pausedUntilMs = clockMs.getAsLong();
    starvedUntilMs = pausedUntilMs;
    turnedAwayUntilMs = pausedUntilMs;
  }

  /** Whether another slice may be written. Packs stop first, so that they cannot starve feeds. */
  synchronized boolean hasRoom(boolean forPack) {
    long free = freeBytes.getAsLong();
    long room = roomBytes(free);
    boolean isAllowed = bytes < ALLOWANCE_BYTES && free > ALLOWANCE_BYTES;
    long nowMs = clockMs.getAsLong();
    if (nowMs >= pausedUntilMs && (isAllowed || room > (forPack ? 0 : -ALLOWANCE_BYTES))) {
      return true;
    }
    starvedUntilMs = nowMs + PAUSE_AFTER_FAILURE_MS;
    return false;
  }

  /** What packs may still write. */
  synchronized long roomBytes() {
    return roomBytes(freeBytes());
  }

  private long roomBytes(long free) {
    return Math.min(limitBytes - bytes, free - STORE_RESERVE_BYTES);
  }

  /** Whether a slice has lately been refused. */
  synchronized boolean isStarved() {
    return clockMs.getAsLong() < starvedUntilMs;
  }

  /** Call when a follower is refused for want of room. It asks again sooner than this lasts. */
  synchronized void noteTurnedAway() {
    turnedAwayUntilMs = clockMs.getAsLong() + PAUSE_AFTER_FAILURE_MS;
  }

  synchronized boolean hasTurnedAway() {
    return clockMs.getAsLong() < turnedAwayUntilMs;
  }

  /** Whether packs that nobody wants should go: soon others, or publishes, would be refused. */
  synchronized boolean isTight() {
    return bytes > limitBytes / 2 || freeBytes() < Quotas.RESERVE_BYTES;
  }

  synchronized boolean isShortOfFiles() {
    return files.size() > maxFiles / 4 * 3;
  }

  synchronized void noteFailure() {
    pausedUntilMs = clockMs.getAsLong() + PAUSE_AFTER_FAILURE_MS;
  }

  /** The room that the file system has left. */
  public long freeBytes() {
    return freeBytes.getAsLong();
  }

  /** The size of all files, also of those that only a download still holds. */
  public synchronized long bytes() {
    return bytes;
  }

  synchronized FileChannel open() throws IOException {
    if (files.size() >= maxFiles) {
      throw new IOException("packs have all " + maxFiles + " files that ulimit -n leaves them");
    }
    FileChannel file = FileChannel.open(path, CREATE, READ, WRITE);
    files.add(file);
    Files.delete(path);
    return file;
  }

  synchronized void charge(long moreBytes) {
    bytes += moreBytes;
  }

  void discard(FileChannel file, long itsBytes) {
    synchronized (this) {
      files.remove(file);
      bytes -= itsBytes;
    }
    try {
      file.close();
    } catch (IOException ofNoAccount) {
      // Nothing in it is needed again.
    }
  }

  @Override
  public synchronized void close() throws IOException {
    for (FileChannel file : files) {
      file.close();
    }
  }
}
