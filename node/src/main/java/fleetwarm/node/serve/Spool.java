package fleetwarm.node.serve;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import fleetwarm.node.disk.Waits;
import fleetwarm.node.replica.Quotas;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The open files of packs and feeds, and the room for them. All but the stored {@link #packs} have
 * no names, so they end with the process however that ends. None is ever synced. Any thread may
 * call. None waits for the disk while it holds the lock, which all of the node's threads need.
 */
public final class Spool implements AutoCloseable {
  /** A build at its quota fits with room to spare, while its next pack is being built. */
  private static final int BUILDS_OF_ROOM = 5;

  private static final long LEAST_LIMIT_BYTES = 1L << 30;

  /** The part of the reserve that packs leave to the store. */
  private static final long STORE_RESERVE_BYTES = Quotas.RESERVE_BYTES / 2;

  /** So much may always be written, so that a node on a nearly full disk still serves. */
  private static final long ALLOWANCE_BYTES = 32 << 20;

  private static final long PAUSE_AFTER_FAILURE_MS = 5_000;

  private static final long CHECK_BYTES = 8 << 20;

  /** The JDK copies a write to a direct buffer of the same size, and keeps that for the thread. */
  private static final int COPY_BYTES = 256 << 10;

  final Waits waits;
  final PackFolder packs;

  private final Path path;
  private final Object pathLock = new Object();
  private final long limitBytes;
  private final int maxFiles;
  private final LongSupplier freeBytes;
  private final LongSupplier clockMs;
  private final Set<FileChannel> files = ConcurrentHashMap.newKeySet();
  private final Set<SegmentFile> listed = ConcurrentHashMap.newKeySet();
  private final Queue<SegmentFile> unchecked = new ConcurrentLinkedQueue<>();
  private long bytes;

  /** What was written before the room ran out. Small packs and feeds come on top of that. */
  private long bytesWithRoom;

  private long pausedUntilMs;
  private long starvedUntilMs;
  private long turnedAwayUntilMs;

  public Spool(
      Path folder,
      Quotas quotas,
      int maxFiles,
      LongSupplier freeBytes,
      LongSupplier clockMs,
      Waits waits) {
    this.waits = waits;
    this.maxFiles = maxFiles;
    this.freeBytes = freeBytes;
    this.clockMs = clockMs;
    path = folder.resolve("pack");
    packs =
        new PackFolder(folder.resolve("packs"), quotas.diskBytes() / 2, freeBytes, clockMs, waits);
    long largestBuild = Math.min(Math.min(quotas.buildBytes(), quotas.diskBytes()), 1L << 50);
    limitBytes = Math.max(LEAST_LIMIT_BYTES, BUILDS_OF_ROOM * largestBuild);
    pausedUntilMs = clockMs.getAsLong();
    starvedUntilMs = pausedUntilMs;
    turnedAwayUntilMs = pausedUntilMs;
  }

  /** What is written, in the order in which it stops, so that none can starve the next. */
  enum Use {
    LARGE_PACK(0),
    SMALL_PACK(ALLOWANCE_BYTES / 2),
    FEED(ALLOWANCE_BYTES);

    private final long extraBytes;

    Use(long extraBytes) {
      this.extraBytes = extraBytes;
    }
  }

  /** The disk is not at fault, and {@link Channels} frees files at its next beat. */
  static final class OutOfFiles extends IOException {
    private static final long serialVersionUID = 1;

    OutOfFiles(int maxFiles) {
      super("packs have all " + maxFiles + " files that ulimit -n leaves them");
    }
  }

  /** Whether another slice may be written. */
  boolean hasRoom(Use use) {
    return hasRoom(use, freeBytes());
  }

  private synchronized boolean hasRoom(Use use, long free) {
    long room = roomBytes(free);
    bytesWithRoom = room > 0 ? bytes : Math.min(bytesWithRoom, bytes);
    boolean isAllowed =
        bytes < Math.max(ALLOWANCE_BYTES, bytesWithRoom) + use.extraBytes && free > ALLOWANCE_BYTES;
    long nowMs = clockMs.getAsLong();
    if (nowMs >= pausedUntilMs && (isAllowed || room > -use.extraBytes)) {
      return true;
    }
    starvedUntilMs = nowMs + PAUSE_AFTER_FAILURE_MS;
    return false;
  }

  /** What packs may still write. */
  long roomBytes() {
    return roomBytes(freeBytes());
  }

  private synchronized long roomBytes(long free) {
    return Math.min(limitBytes - bytes, free - STORE_RESERVE_BYTES);
  }

  /** Whether a slice has lately been refused. */
  synchronized boolean isStarved() {
    return clockMs.getAsLong() < starvedUntilMs;
  }

  /**
   * Call when not even a small build finds room. Its follower asks again sooner than this lasts.
   */
  synchronized void noteTurnedAway() {
    turnedAwayUntilMs = clockMs.getAsLong() + PAUSE_AFTER_FAILURE_MS;
  }

  synchronized boolean hasTurnedAway() {
    return clockMs.getAsLong() < turnedAwayUntilMs;
  }

  /** Whether packs that nobody wants should go: soon others, or publishes, would be refused. */
  boolean isTight() {
    return bytes() > limitBytes / 2 || freeBytes() < Quotas.RESERVE_BYTES;
  }

  boolean hasFilesLeft() {
    return files.size() < maxFiles;
  }

  /** So many should be closed, if it is positive. */
  int surplusFiles() {
    return files.size() - maxFiles / 4 * 3;
  }

  synchronized void noteFailure() {
    pausedUntilMs = clockMs.getAsLong() + PAUSE_AFTER_FAILURE_MS;
  }

  /** The room that the file system has left. */
  public long freeBytes() {
    return freeBytes.getAsLong();
  }

  /** The size of all files but the stored packs, also of those that only a download holds. */
  public synchronized long bytes() {
    return bytes;
  }

  /** Makes a file without a name. */
  FileChannel open() throws IOException {
    synchronized (pathLock) {
      FileChannel file = open(path, CREATE, READ, WRITE);
      waits.begin();
      try {
        Files.delete(path);
        return file;
      } finally {
        waits.end();
      }
    }
  }

  FileChannel create(Path draft) throws IOException {
    waits.begin();
    try {
      Files.createDirectories(draft.getParent());
    } finally {
      waits.end();
    }
    return open(draft, CREATE_NEW, READ, WRITE);
  }

  /** Opens a file that counts until it is {@linkplain #discard discarded}. */
  FileChannel open(Path name, OpenOption... options) throws IOException {
    synchronized (pathLock) {
      if (files.size() >= maxFiles) {
        throw new OutOfFiles(maxFiles);
      }
      waits.begin();
      try {
        FileChannel file = FileChannel.open(name, options);
        files.add(file);
        return file;
      } finally {
        waits.end();
      }
    }
  }

  void write(FileChannel file, byte[] bytes) throws IOException {
    try {
      for (int at = 0; at < bytes.length; ) {
        waits.begin();
        at += file.write(ByteBuffer.wrap(bytes, at, Math.min(COPY_BYTES, bytes.length - at)));
      }
    } finally {
      waits.end();
    }
  }

  byte[] read(FileChannel file, long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    waits.begin();
    try {
      for (int at = 0; at < length; ) {
        int read =
            file.read(ByteBuffer.wrap(bytes, at, Math.min(COPY_BYTES, length - at)), offset + at);
        if (read < 0) {
          throw new EOFException("a pack's file has been cut");
        }
        at += read;
      }
      return bytes;
    } finally {
      waits.end();
    }
  }

  void list(SegmentFile file) {
    listed.add(file);
  }

  void unlist(SegmentFile file) {
    listed.remove(file);
    unchecked.remove(file);
  }

  /** One segment of any file that is listed, or null. */
  @Nullable Stretch find(byte[] nonce) {
    return listed.stream()
        .map(file -> file.hold(nonce))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Looks for damage in some of what has been sent, taking the files in turn. */
  public void check() {
    long left = CHECK_BYTES;
    for (SegmentFile file; left > 0 && (file = unchecked.poll()) != null; ) {
      left -= file.checkNext();
    }
  }

  void checkLater(SegmentFile file) {
    unchecked.add(file);
  }

  synchronized void charge(long moreBytes) {
    bytes += moreBytes;
  }

  void discard(FileChannel file, long itsBytes) {
    files.remove(file);
    charge(-itsBytes);
    waits.begin();
    try {
      file.close();
    } catch (IOException ofNoAccount) {
      // Nothing in it is needed again.
    } finally {
      waits.end();
    }
  }

  @Override
  public void close() throws IOException {
    for (FileChannel file : files) {
      file.close();
    }
  }
}
