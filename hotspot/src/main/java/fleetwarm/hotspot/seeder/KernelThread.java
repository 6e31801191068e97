package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.wire.ProcFiles;

/** One of the service's threads as the kernel knows it. */
final class KernelThread {
  private static final long RECORD = Raw.UNSAFE.objectFieldOffset(Thread.class, "eetop");
  private static final long OS_THREAD = VmTables.offset("Thread::_osthread");
  private static final long ID = VmTables.offset("OSThread::_thread_id");

  /** What a read or write of an event or a timer moves, by which an event loop is woken. */
  private static final int WAKE_BYTES = 8;

  private final ProcFiles files;
  private final String folder;
  private long cpuNs;
  private long bytesRead;
  private long reads;
  private long bytesWritten;
  private long writes;
  private boolean hasWokenLoop;

  /** The thread may end meanwhile, and the VM free its record. */
  KernelThread(Thread thread, ProcFiles files) {
    this.files = files;
    long record = Raw.UNSAFE.getLongVolatile(thread, RECORD);
    folder = "task/" + (int) files.word(files.word(record + OS_THREAD) + ID) + "/";
  }

  /** Whether it has, or waits for, a core or a disk. If the kernel does not say, it does not. */
  boolean isRunning() {
    String stat = files.text(folder + "stat");
    return !stat.isEmpty() && !stat.startsWith(") S", stat.lastIndexOf(')'));
  }

  /**
   * Whether it has read data since the last call.
   *
   * @param guess the answer for one that ran, if the kernel does not say
   */
  boolean hasRead(long cpuNowNs, boolean guess) {
    hasWokenLoop = false;
    if (cpuNowNs == cpuNs) {
      return false;
    }
    cpuNs = cpuNowNs;
    String io = files.text(folder + "io");
    long moreBytes = ProcFiles.number(io, "rchar:") - bytesRead;
    long moreReads = ProcFiles.number(io, "syscr:") - reads;
    bytesRead += moreBytes;
    reads += moreReads;
    long moreWritten = ProcFiles.number(io, "wchar:") - bytesWritten;
    long moreWrites = ProcFiles.number(io, "syscw:") - writes;
    bytesWritten += moreWritten;
    writes += moreWrites;
    hasWokenLoop = moreWrites > 0 && moreWritten == WAKE_BYTES * moreWrites;
    return io.isEmpty() ? guess : moreBytes > 0 && moreBytes != WAKE_BYTES * moreReads;
  }

  /** Whether it wrote wake-ups and nothing else, in the time of the last {@link #hasRead}. */
  boolean hasWokenLoop() {
    return hasWokenLoop;
  }
}
