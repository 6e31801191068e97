package fleetwarm.hotspot.memory;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A file without a name on a local disk, cut into slots. The kernel keeps it cached while there is
 * room, and takes that back before it kills. It is open only while a slot is in use.
 *
 * <p>It is not mapped, because a thread that waits for a page would hold up every safepoint. A
 * thread of its own makes all changes, since those wait for as long as a disk is frozen.
 */
public final class ScratchFile implements Runnable {
  static final int SLOT_BYTES = 1 << 20;
  static final int NO_SLOT = -1;

  /** The service gets the last of a disk. */
  private static final long LEAST_FREE_BYTES = 1 << 30;

  /** Ext4, XFS, Btrfs and overlays. Others are memory themselves, or may hang. */
  private static final int[] DISKS = {0xEF53, 0x58465342, 0x9123683E, 0x794C7630};

  /** For a write, and of the thread for more work. */
  private static final long PATIENCE_NS = 500_000_000;

  // System calls, and their flags.
  private static final int CLOSE = 3;
  private static final int IOCTL = 16;
  private static final int PREAD = 17;
  private static final int PWRITE = 18;
  private static final int ACCESS = 21;
  private static final int UNLINK = 87;
  private static final int STATFS = 137;
  private static final int FALLOCATE = 285;
  private static final int MAY_WRITE = 3;
  private static final int CLOSE_ON_EXEC = 0x80000;
  private static final int PUNCH_HOLE = 3;
  private static final long MAP_EXTENTS = 0xC020660BL;

  // Of a struct fiemap.
  private static final int MAP_BYTES = 32;
  private static final int MAP_LENGTH = 8;

  // Of a struct statfs.
  private static final int STATUS_BYTES = 120;
  private static final int STATUS_BLOCK_BYTES = 8;
  private static final int STATUS_FREE_BLOCKS = 32;

  private static final AtomicLong WRITTEN = new AtomicLong();

  private final List<String> folders;
  private final BitSet used = new BitSet();
  private final BitSet freed = new BitSet();
  private boolean hasThread;

  /** The address of what is to be written, until that is over. Or 0. */
  private long asked;

  private boolean isAwaited;
  private int answer;
  private volatile boolean hasFailed;

  /** Only its thread changes it, and never while a slot is in use. */
  private volatile int descriptor = -1;

  /** For its thread. */
  private String folder = "";

  /** It lies in the first of those folders that suits. */
  ScratchFile(List<String> folders) {
    this.folders = folders;
  }

  /** What the kernel has counted as this process's output, and is not the service's. */
  public static long writtenBytes() {
    return WRITTEN.get();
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
    long endNs = System.nanoTime() + PATIENCE_NS;
    while (isAwaited && await(endNs)) {
      // Another caller has its turn.
    }
    int slot = NO_SLOT;
    if (!isAwaited && asked == 0 && (descriptor >= 0 || hasRoom()) && wake()) {
      asked = address;
      isAwaited = true;
      while (asked != 0 && await(endNs)) {
        // The thread writes.
      }
      slot = asked == 0 ? answer : NO_SLOT;
      isAwaited = false;
      notifyAll();
    }
    hasFailed = slot == NO_SLOT;
    return slot;
  }

  /** A failure is thrown as a lack of memory, after which an instance starts its tables anew. */
  void read(int slot, int offset, long address, int bytes) {
    if (Native.syscall(PREAD, descriptor, address, bytes, startOf(slot) + offset, 0, 0) != bytes) {
      throw new OutOfMemoryError("the disk does not give back what it was given");
    }
  }

  synchronized void free(int slot) {
    freed.set(slot);
    var unused = wake();
  }

  /** Tells whether it has a thread. */
  private boolean wake() {
    try {
      if (!hasThread) {
        Thread thread = new Thread(this, "fleetwarm-scratch");
        thread.setDaemon(true);
        thread.start();
        hasThread = true;
      }
    } catch (OutOfMemoryError noThread) {
      // The next call tries again.
    }
    notifyAll();
    return hasThread;
  }

  /** Tells whether there was time left. */
  @SuppressWarnings("WaitNotInLoop")
  private boolean await(long endNs) {
    long leftMs = (endNs - System.nanoTime()) / 1_000_000;
    try {
      if (leftMs > 0) {
        wait(leftMs);
      }
    } catch (InterruptedException | OutOfMemoryError notForUs) {
      // An interrupt that finds the heap full comes as the latter.
    }
    return leftMs > 0;
  }

  @Override
  public void run() {
    while (true) {
      long address;
      int slot;
      synchronized (this) {
        long endNs = System.nanoTime() + PATIENCE_NS;
        while (asked == 0 && freed.isEmpty()) {
          if (!await(endNs)) {
            hasThread = false;
            return;
          }
        }
        address = asked;
        slot = address != 0 ? used.nextClearBit(0) : freed.nextSetBit(0);
      }
      try {
        if (address != 0) {
          answer(slot, store(slot, address));
        } else {
          erase(slot);
        }
      } catch (OutOfMemoryError fullHeap) {
        giveUp();
        return;
      }
    }
  }

  /** Memory that a caller has given up waiting for may be gone, which only fails the write. */
  private boolean store(int slot, long address) {
    if (descriptor < 0 ? !open() : !suits(folder)) {
      return false;
    }
    long written = Native.syscall(PWRITE, descriptor, address, SLOT_BYTES, startOf(slot), 0, 0);
    WRITTEN.addAndGet(Math.max(0, written));
    return written == SLOT_BYTES;
  }

  private synchronized void answer(int slot, boolean isWritten) {
    used.set(slot);
    freed.set(slot, !isWritten || !isAwaited);
    answer = isWritten ? slot : NO_SLOT;
    asked = 0;
    notifyAll();
  }

  private synchronized void giveUp() {
    hasThread = false;
    answer = NO_SLOT;
    asked = 0;
    notifyAll();
  }

  private void erase(int slot) {
    boolean isLast;
    synchronized (this) {
      freed.clear(slot);
      used.clear(slot);
      isLast = used.isEmpty();
    }
    if (isLast) {
      close();
    } else {
      Native.syscall(FALLOCATE, descriptor, PUNCH_HOLE, startOf(slot), SLOT_BYTES, 0, 0);
    }
  }

  /** {@code O_TMPFILE} would need no name at all, but most containers' overlays lack it. */
  private boolean open() {
    for (int i = 0; descriptor < 0 && i < folders.size(); i++) {
      folder = folders.get(i);
      long path = Raw.allocate(folder + "/.fleetwarm-XXXXXX");
      if (suits(folder)) {
        descriptor = (int) Native.call(Native.function("mkostemp"), path, CLOSE_ON_EXEC, 0);
      }
      if (descriptor >= 0) {
        Native.syscall(UNLINK, path, 0, 0, 0, 0, 0);
      }
      Raw.UNSAFE.freeMemory(path);
      if (descriptor >= 0 && !hasExtents()) {
        close();
      }
    }
    return descriptor >= 0;
  }

  /** An overlay does not tell whether its upper layer is memory, but its files do. */
  private boolean hasExtents() {
    long map = Raw.allocate(MAP_BYTES);
    Raw.UNSAFE.putLong(map + MAP_LENGTH, 1);
    long result = Native.syscall(IOCTL, descriptor, MAP_EXTENTS, map, 0, 0, 0);
    Raw.UNSAFE.freeMemory(map);
    return result == 0;
  }

  private void close() {
    if (descriptor >= 0) {
      Native.syscall(CLOSE, descriptor, 0, 0, 0, 0, 0);
      descriptor = -1;
    }
  }

  private static boolean suits(String folder) {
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
    return isDisk && freeBytes >= LEAST_FREE_BYTES;
  }

  private static long startOf(int slot) {
    return (long) SLOT_BYTES * slot;
  }
}
