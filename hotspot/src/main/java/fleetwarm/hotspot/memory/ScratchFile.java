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
 * <p>It is not mapped, because a thread that waits for a page would hold up every safepoint.
 */
public final class ScratchFile {
  static final int SLOT_BYTES = 1 << 20;
  static final int NO_SLOT = -1;

  /** The service gets the last of a disk. */
  private static final long LEAST_FREE_BYTES = 1 << 30;

  /** Ext4, XFS, Btrfs, ZFS and overlays. Others are memory themselves, or may hang. */
  private static final int[] DISKS = {0xEF53, 0x58465342, 0x9123683E, 0x2FC12FC1, 0x794C7630};

  // System calls, and their flags.
  private static final int CLOSE = 3;
  private static final int PREAD = 17;
  private static final int PWRITE = 18;
  private static final int ACCESS = 21;
  private static final int UNLINK = 87;
  private static final int STATFS = 137;
  private static final int FALLOCATE = 285;
  private static final int MAY_WRITE = 3;
  private static final int CLOSE_ON_EXEC = 0x80000;
  private static final int PUNCH_HOLE = 3;

  // Of a struct statfs.
  private static final int STATUS_BYTES = 120;
  private static final int STATUS_BLOCK_BYTES = 8;
  private static final int STATUS_FREE_BLOCKS = 32;

  private static final AtomicLong WRITTEN = new AtomicLong();

  private final List<String> folders;
  private final BitSet used = new BitSet();
  private String folder = "";
  private int descriptor = -1;

  /** It lies in the first of those folders that suits. */
  ScratchFile(List<String> folders) {
    this.folders = folders;
  }

  /** What the kernel has counted as this process's output, and is not the service's. */
  public static long writtenBytes() {
    return WRITTEN.get();
  }

  synchronized boolean hasRoom() {
    for (int i = 0; descriptor < 0 && i < folders.size(); i++) {
      folder = folders.get(i);
      if (suits(folder)) {
        return true;
      }
    }
    return descriptor >= 0 && suits(folder);
  }

  /** Copies a slot's worth from there. Returns its slot, or {@link #NO_SLOT} if that has failed. */
  synchronized int write(long address) {
    if (!hasRoom() || (descriptor < 0 && !open())) {
      return NO_SLOT;
    }
    int slot = used.nextClearBit(0);
    used.set(slot);
    long written = Native.syscall(PWRITE, descriptor, address, SLOT_BYTES, startOf(slot), 0, 0);
    WRITTEN.addAndGet(Math.max(0, written));
    if (written != SLOT_BYTES) {
      free(slot);
      return NO_SLOT;
    }
    return slot;
  }

  /** A failure is thrown as a lack of memory, after which an instance starts its tables anew. */
  synchronized void read(int slot, int offset, long address, int bytes) {
    if (Native.syscall(PREAD, descriptor, address, bytes, startOf(slot) + offset, 0, 0) != bytes) {
      throw new OutOfMemoryError("the disk does not give back what it was given");
    }
  }

  synchronized void free(int slot) {
    used.clear(slot);
    if (used.isEmpty()) {
      Native.syscall(CLOSE, descriptor, 0, 0, 0, 0, 0);
      descriptor = -1;
    } else {
      Native.syscall(FALLOCATE, descriptor, PUNCH_HOLE, startOf(slot), SLOT_BYTES, 0, 0);
    }
  }

  /** {@code O_TMPFILE} would need no name at all, but most containers' overlays lack it. */
  private boolean open() {
    long path = Raw.allocate(folder + "/.fleetwarm-XXXXXX");
    descriptor = (int) Native.call(Native.function("mkostemp"), path, CLOSE_ON_EXEC, 0);
    if (descriptor >= 0) {
      Native.syscall(UNLINK, path, 0, 0, 0, 0, 0);
    }
    Raw.UNSAFE.freeMemory(path);
    return descriptor >= 0;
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
