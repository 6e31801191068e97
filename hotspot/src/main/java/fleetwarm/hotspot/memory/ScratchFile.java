package fleetwarm.hotspot.memory;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.wire.Keeper;
import fleetwarm.hotspot.wire.Linux;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A file without a name on a local disk, cut into slots. The kernel keeps it cached while there is
 * room, and takes that back before it kills. It is open only while a slot is in use.
 *
 * <p>It is not mapped, because a thread that waits for a page would hold up every safepoint. A
 * {@link Keeper} makes all changes, and a read gives up on a disk that hangs.
 */
final class ScratchFile {
  static final int SLOT_BYTES = 1 << 20;
  static final int NO_SLOT = -1;

  /** The service gets the last of a disk. */
  private static final long LEAST_FREE_BYTES = 1 << 30;

  /** Ext4, XFS, Btrfs and overlays. Others are memory themselves, or may hang. */
  private static final int[] DISKS = {0xEF53, 0x58465342, 0x9123683E, 0x794C7630};

  private static final long LONGEST_READ_NS = 2_000_000_000;
  private static final long NAP_NS = 200_000;

  // System calls, and their constants.
  private static final int IOCTL = 16;
  private static final int PREAD = 17;
  private static final int ACCESS = 21;
  private static final int STATFS = 137;
  private static final int FADVISE = 221;
  private static final int PREADV2 = 327;
  private static final int MAY_WRITE = 3;
  private static final int WILL_NEED = 3;
  private static final int ONLY_IF_CACHED = 8;
  private static final int EAGAIN = 11;
  private static final long MAP_EXTENTS = 0xC020660BL;

  // Of a struct fiemap.
  private static final int MAP_BYTES = 32;
  private static final int MAP_LENGTH = 8;

  // Of a struct statfs.
  private static final int STATUS_BYTES = 120;
  private static final int STATUS_BLOCK_BYTES = 8;
  private static final int STATUS_FREE_BLOCKS = 32;

  private final List<String> folders;
  private final BitSet inMemory = new BitSet();
  private final BitSet used = new BitSet();
  private final Object vectorLock = new Object();
  private final long vector = Raw.allocate(2 * Long.BYTES);
  private @Nullable Keeper keeper;
  private int folder;
  private volatile boolean hasFailed;

  /** For good, since a disk that hangs would take the next pack and hang again. */
  private volatile boolean isUnreadable;

  /** It never changes while a slot is in use. */
  private volatile int descriptor = -1;

  /** An overlay cannot tell whether a read would wait. */
  private volatile boolean readsMayWait;

  /** It lies in the first of those folders that suits. */
  ScratchFile(List<String> folders) {
    this.folders = folders;
  }

  /** Whether a write is likely to succeed. */
  boolean hasRoom() {
    for (String each : folders) {
      if (suits(each)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the last write has failed, or has taken too long. */
  boolean hasFailed() {
    return hasFailed;
  }

  /** Copies a slot's worth from there. Returns its slot, or {@link #NO_SLOT} if that has failed. */
  synchronized int write(long address) {
    int slot = used.nextClearBit(0);
    Keeper open = open();
    hasFailed =
        open == null
            || !suits(folders.get(folder))
            || !open.write(startOf(slot), address, SLOT_BYTES);
    used.set(slot, !hasFailed);
    if (open != null && used.isEmpty() && open.isIdle()) {
      close();
    }
    return hasFailed ? NO_SLOT : slot;
  }

  /** A failure is thrown as a lack of memory, after which an instance starts its tables anew. */
  void read(int slot, int offset, long address, int bytes) {
    long from = startOf(slot) + offset;
    long got = readsMayWait ? 0 : readIfCached(from, address, bytes);
    if (got != bytes && !readsMayWait) {
      Native.syscall(FADVISE, descriptor, from, bytes, WILL_NEED, 0, 0);
      long endNs = System.nanoTime() + LONGEST_READ_NS;
      boolean isLast = false;
      while (got != bytes && !readsMayWait && !isLast) {
        LockSupport.parkNanos(NAP_NS);
        isLast = System.nanoTime() - endNs > 0;
        got = readIfCached(from, address, bytes);
      }
    }
    if (got != bytes && readsMayWait) {
      got = Native.syscall(PREAD, descriptor, address, bytes, from, 0, 0);
    }
    if (got != bytes) {
      isUnreadable = true;
      throw new OutOfMemoryError("the disk does not give back what it was given");
    }
  }

  synchronized void free(int slot) {
    used.clear(slot);
    if (used.isEmpty()) {
      close();
    } else if (keeper != null) {
      keeper.erase(startOf(slot), SLOT_BYTES);
    }
  }

  private long readIfCached(long from, long address, int bytes) {
    long got;
    synchronized (vectorLock) {
      Raw.UNSAFE.putLong(null, vector, address);
      Raw.UNSAFE.putLong(null, vector + Long.BYTES, bytes);
      got = Native.syscall(PREADV2, descriptor, vector, 1, from, 0, ONLY_IF_CACHED);
    }
    if (got < 0 && got != -EAGAIN) {
      readsMayWait = true;
    }
    return got;
  }

  /** One that has not answered in time is kept, so a frozen disk gets no second. */
  private @Nullable Keeper open() {
    for (int i = 0; descriptor < 0 && i < folders.size(); i++) {
      if (keeper == null && !inMemory.get(i) && suits(folders.get(i))) {
        folder = i;
        keeper =
            Keeper.start(folders.get(i) + "/.fleetwarm-" + Linux.pid() + "-" + System.nanoTime());
      }
      if (keeper == null) {
        continue;
      } else if (!keeper.isIdle()) {
        return null;
      } else if (hasExtents(keeper.file())) {
        descriptor = keeper.file();
      } else {
        inMemory.set(folder, keeper.file() >= 0);
        close();
      }
    }
    return keeper;
  }

  /** An overlay does not tell whether its upper layer is memory, but its files do. */
  private static boolean hasExtents(int file) {
    long map = Raw.allocate(MAP_BYTES);
    Raw.UNSAFE.putLong(map + MAP_LENGTH, 1);
    long result = Native.syscall(IOCTL, file, MAP_EXTENTS, map, 0, 0, 0);
    Raw.UNSAFE.freeMemory(map);
    return result == 0;
  }

  private void close() {
    descriptor = -1;
    if (keeper != null) {
      keeper.close();
      keeper = null;
    }
  }

  private boolean suits(String folder) {
    long path = Raw.allocate(folder);
    long status = Raw.allocate(STATUS_BYTES);
    boolean isDisk = false;
    if (Native.syscall(ACCESS, path, MAY_WRITE, 0, 0, 0, 0) == 0
        && Native.syscall(STATFS, path, status, 0, 0, 0, 0) == 0) {
      for (int kind : DISKS) {
        isDisk |= Raw.i4(status) == kind;
      }
    }
    long freeBytes = Raw.word(status + STATUS_FREE_BLOCKS) * Raw.word(status + STATUS_BLOCK_BYTES);
    Raw.UNSAFE.freeMemory(status);
    Raw.UNSAFE.freeMemory(path);
    return !isUnreadable && isDisk && freeBytes >= LEAST_FREE_BYTES;
  }

  private static long startOf(int slot) {
    return (long) SLOT_BYTES * slot;
  }
}
