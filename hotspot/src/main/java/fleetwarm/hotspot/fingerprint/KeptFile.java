package fleetwarm.hotspot.fingerprint;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import java.io.File;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a file is read where there is no {@link Porter}. One that is locked stays open for good, and
 * serves all later reads. A lock that comes between the question and the close is lost.
 */
final class KeptFile implements CodeFile {
  private static final long DESCRIPTOR = Raw.UNSAFE.objectFieldOffset(FileDescriptor.class, "fd");
  private static final int FCNTL = 72;

  /** F_OFD_GETLK, which sees this process's own locks too. */
  private static final int FIND_LOCK = 36;

  private static final int FLOCK_BYTES = 32;
  private static final char WRITE_LOCK = 1;
  private static final char NO_LOCK = 2;

  /** As global as the locks are. */
  private static final Map<Inode, RandomAccessFile> KEPT = new HashMap<>();

  private final @Nullable Inode inode;
  private final RandomAccessFile file;
  private final long length;
  private boolean isKept;

  KeptFile(File path) throws IOException {
    inode = Inode.of(path);
    RandomAccessFile kept;
    synchronized (KEPT) {
      kept = KEPT.get(inode);
    }
    isKept = kept != null;
    file = kept != null ? kept : FileNames.open(path);
    length = file.length();
  }

  @Override
  public long length() {
    return length;
  }

  @Override
  public void read(long from, byte[] into, int count) throws IOException {
    synchronized (file) {
      file.seek(from);
      file.readFully(into, 0, count);
    }
  }

  @Override
  public void keep() {
    synchronized (KEPT) {
      isKept = isKept || (inode != null && KEPT.putIfAbsent(inode, file) == null);
    }
  }

  @Override
  public void close() throws IOException {
    if (!isKept && isLocked()) {
      keep();
    }
    if (!isKept) {
      file.close();
    }
  }

  private boolean isLocked() throws IOException {
    int descriptor = Raw.UNSAFE.getInt(file.getFD(), DESCRIPTOR);
    long lock = Raw.allocate(FLOCK_BYTES);
    try {
      Raw.UNSAFE.putChar(lock, WRITE_LOCK);
      return Native.syscall(FCNTL, descriptor, FIND_LOCK, lock, 0, 0, 0) == 0
          && Raw.u2(lock) != NO_LOCK;
    } finally {
      Raw.UNSAFE.freeMemory(lock);
    }
  }
}
