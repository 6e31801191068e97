package fleetwarm.hotspot.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A tiny process that makes a file without a name, makes all changes to it, and is the last to
 * close it. Each of those waits for as long as a disk is frozen, and not even a kill ends that
 * wait. So no thread of the service's process may make them. What is to be written is handed over
 * on a <em>tray</em>, which is a file in memory. One thread at a time may use a keeper.
 *
 * <p>It ends as an orphan, which stays a zombie unless the first process reaps it. So under any but
 * a known one the keeper is a thread, as it is if {@code heap.so} cannot be run.
 */
public final class Keeper {
  private static final long PATIENCE_NS = 500_000_000;
  private static final int NONE = -1;
  private static final String REAPERS =
      " systemd init tini tini-static docker-init dumb-init catatonit pause s6-svscan sh bash ";

  // System calls, and their constants.
  private static final int PWRITE = 18;
  private static final int RECVMSG = 47;
  private static final int SOCKETPAIR = 53;
  private static final int FCNTL = 72;
  private static final int MEMFD_CREATE = 319;
  private static final int AF_UNIX = 1;
  private static final int PACKETS_UNTIL_EXEC = 0x80005;
  private static final int MEMORY_UNTIL_EXEC = 1;
  private static final int COPY_UNTIL_EXEC = 1030;
  private static final int DONT_WAIT = 0x40;
  private static final int RECEIVE_UNTIL_EXEC = 0x40000000;
  private static final long READABLE = 1L << Integer.SIZE;

  /** Of a {@code Dl_info}, which starts with the library's path. */
  private static final int INFO_BYTES = 32;

  private static final AtomicLong WRITTEN = new AtomicLong();
  private static long threadsCode;

  private final long buffer = Raw.allocate(KeeperProgram.ANSWER_BYTES);
  private int socket = NONE;
  private int tray = NONE;
  private int file = NONE;
  private boolean isThread;
  private boolean owesAnswer;
  private long deadlineNs;
  private long result;

  private Keeper() {}

  /** What the kernel has counted as this process's output, and is not the service's. */
  public static long writtenBytes() {
    return WRITTEN.get();
  }

  /** Has a new one make its file at that path. Gives null if the system refuses. */
  public static @Nullable Keeper start(String path) {
    long text = Raw.allocate(path);
    Keeper keeper = new Keeper();
    boolean runs =
        keeper.launch() && keeper.ask(text, Native.call(Native.function("strlen"), text, 0, 0) + 1);
    Raw.UNSAFE.freeMemory(text);
    if (!runs) {
      keeper.close();
    }
    return runs ? keeper : null;
  }

  /** Waits for its last answer until that is overdue, and tells whether it has come. */
  public boolean isIdle() {
    while (owesAnswer && !receive()) {
      long leftMs = (deadlineNs - System.nanoTime()) / 1_000_000;
      if (leftMs <= 0) {
        return false;
      }
      Raw.UNSAFE.putLong(buffer, READABLE | socket);
      Linux.poll(buffer, leftMs);
    }
    owesAnswer = false;
    return true;
  }

  /** The descriptor for reading, once it {@link #isIdle}. It is negative if there is no file. */
  public int file() {
    return file;
  }

  /** Tells whether those bytes were written in time. */
  public boolean write(long offset, long address, int bytes) {
    if (!isIdle()) {
      return false;
    }
    long handedOver = Linux.call(PWRITE, tray, address, bytes, 0, 0);
    WRITTEN.addAndGet(Math.max(0, handedOver));
    return handedOver == bytes
        && ask(request(/* writes= */ true, offset, bytes), KeeperProgram.REQUEST_BYTES)
        && isIdle()
        && result == bytes;
  }

  /** Gives that room back to the disk, unless too many requests wait. */
  public void erase(long offset, int bytes) {
    var unused = send(request(/* writes= */ false, offset, bytes), KeeperProgram.REQUEST_BYTES);
  }

  /** The file goes first, as the keeper closes it when the socket ends. */
  public void close() {
    Linux.call(Linux.CLOSE, file, 0, 0);
    Linux.call(Linux.CLOSE, tray, 0, 0);
    Linux.call(Linux.CLOSE, socket, 0, 0);
    Raw.UNSAFE.freeMemory(buffer);
  }

  private boolean launch() {
    Raw.UNSAFE.putLong(buffer, 0);
    tray = (int) Linux.call(MEMFD_CREATE, buffer, MEMORY_UNTIL_EXEC, 0);
    if (tray < 0 || Linux.call(SOCKETPAIR, AF_UNIX, PACKETS_UNTIL_EXEC, 0, buffer, 0) < 0) {
      return false;
    }
    socket = Raw.i4(buffer);
    int itsSocket = Raw.i4(buffer + Integer.BYTES);
    if (Linux.pid() != 1 && areOrphansReaped() && startProcess(itsSocket)) {
      Linux.call(Linux.CLOSE, itsSocket, 0, 0);
      return true;
    }
    long itsTray = Linux.call(FCNTL, tray, COPY_UNTIL_EXEC, 0);
    isThread = itsTray >= 0 && startThread(itsTray << Integer.SIZE | itsSocket);
    if (!isThread) {
      Linux.call(Linux.CLOSE, itsSocket, 0, 0);
      Linux.call(Linux.CLOSE, itsTray, 0, 0);
    }
    return isThread;
  }

  private static boolean areOrphansReaped() {
    try (InputStream name = new FileInputStream("/proc/1/comm")) {
      return REAPERS.contains(" " + new String(name.readAllBytes(), ISO_8859_1).trim() + " ");
    } catch (IOException hidden) {
      return true; // Only a host hides its first process.
    }
  }

  private boolean startProcess(int itsSocket) {
    long inLibrary = Native.ownFunction("bindings");
    if (inLibrary == 0 || (int) Native.call(Native.function("dladdr"), inLibrary, buffer, 0) == 0) {
      return false;
    }
    long noMore = buffer + INFO_BYTES;
    Raw.UNSAFE.putLong(noMore, 0);
    Raw.UNSAFE.putLong(buffer + Long.BYTES, 0);
    long pid = Native.call(Spawn.FUNCTION, buffer, noMore, 1, itsSocket, tray, Spawn.NOTHING);
    if (pid > 0) {
      Linux.callAsleep(Native.function("waitpid"), pid, 0, 0, 0);
    }
    return pid > 0;
  }

  private boolean startThread(long argument) {
    long create = Native.function("pthread_create");
    boolean runs = (int) Native.call(create, buffer, 0, threadsCode(), argument, 0, 0) == 0;
    if (runs) {
      Native.call(Native.function("pthread_detach"), Raw.word(buffer), 0, 0);
    }
    return runs;
  }

  private static synchronized long threadsCode() {
    threadsCode = threadsCode != 0 ? threadsCode : KeeperProgram.asThread().finish();
    return threadsCode;
  }

  private long request(boolean writes, long offset, int bytes) {
    Raw.UNSAFE.putLong(buffer + KeeperProgram.WRITES, writes ? 1 : 0);
    Raw.UNSAFE.putLong(buffer + KeeperProgram.OFFSET, offset);
    Raw.UNSAFE.putLong(buffer + KeeperProgram.LENGTH, bytes);
    return buffer;
  }

  private boolean ask(long request, long bytes) {
    owesAnswer = send(request, bytes);
    deadlineNs = System.nanoTime() + PATIENCE_NS;
    return owesAnswer;
  }

  private boolean send(long request, long bytes) {
    int flags = DONT_WAIT | KeeperProgram.NO_SIGNAL;
    return Linux.call(Linux.SENDTO, socket, request, bytes, flags, 0) == bytes;
  }

  /** The end of the socket counts as an answer with no result. */
  private boolean receive() {
    for (int[] pointer : KeeperProgram.ANSWER_POINTERS) {
      Raw.UNSAFE.putLong(buffer + pointer[0], buffer + pointer[1]);
    }
    for (int[] number : KeeperProgram.ANSWER_NUMBERS) {
      Raw.UNSAFE.putLong(buffer + number[0], number[1]);
    }
    Raw.UNSAFE.putInt(buffer + KeeperProgram.DESCRIPTOR, file);
    Raw.UNSAFE.putLong(buffer + KeeperProgram.RESULT, 0);
    if (Linux.call(RECVMSG, socket, buffer, DONT_WAIT | RECEIVE_UNTIL_EXEC) == -Linux.EAGAIN) {
      return false;
    }
    file = Raw.i4(buffer + KeeperProgram.DESCRIPTOR);
    result = Raw.word(buffer + KeeperProgram.RESULT);
    WRITTEN.addAndGet(isThread ? Math.max(0, result) : 0);
    return true;
  }
}
