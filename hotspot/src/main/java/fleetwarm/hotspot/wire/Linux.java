package fleetwarm.hotspot.wire;

import static fleetwarm.hotspot.machine.Raw.UNSAFE;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import java.io.IOException;

/** The system calls of Linux on x86-64 that this package makes. */
public final class Linux {
  static final int CLOSE = 3;
  static final int SOCKET = 41;
  static final int CONNECT = 42;
  static final int SENDTO = 44;
  static final int RECVFROM = 45;
  static final int SHUTDOWN = 48;
  static final int BIND = 49;
  static final int LISTEN = 50;
  static final int SETSOCKOPT = 54;
  static final int GETSOCKOPT = 55;
  static final int ACCEPT4 = 288;
  static final int GETRANDOM = 318;

  static final int EINTR = 4;
  static final int EAGAIN = 11;
  static final int ECONNABORTED = 103;
  static final int EINPROGRESS = 115;

  private static final int GETPID = 39;
  private static final int GETPGRP = 111;
  private static final int WAITID = 247;
  private static final int P_ALL = 0;
  private static final int P_PGID = 2;

  /** WEXITED, WNOHANG and WNOWAIT. */
  private static final int ONLY_LOOK = 0x1000005;

  private static final int MKDIR = 83;
  private static final int OWNER_ONLY = 0700;

  // HotSpot's JavaThreadState.
  private static final byte IN_NATIVE = 4;
  private static final byte BLOCKED = 10;

  /** Takes {@code (stateOffset, function, a, b, c, d)}. The thread is in r15. */
  private static final long CALL_ASLEEP =
      Native.place(
          new byte[] {
            0x41,
            (byte) 0x83,
            0x3C,
            0x3F,
            IN_NATIVE, // cmp dword [r15 + rdi], IN_NATIVE
            0x75,
            8, // jne past the next
            0x41,
            (byte) 0xC7,
            0x04,
            0x3F,
            BLOCKED,
            0,
            0,
            0, // mov dword [r15 + rdi], BLOCKED
            0x48,
            (byte) 0x89,
            (byte) 0xF0, // mov rax, rsi
            0x48,
            (byte) 0x89,
            (byte) 0xD7, // mov rdi, rdx
            0x48,
            (byte) 0x89,
            (byte) 0xCE, // mov rsi, rcx
            0x4C,
            (byte) 0x89,
            (byte) 0xC2, // mov rdx, r8
            0x4C,
            (byte) 0x89,
            (byte) 0xC9, // mov rcx, r9
            (byte) 0xFF,
            (byte) 0xE0 // jmp rax
          });

  private static final long THREAD_STATE = VmTables.offset("JavaThread::_thread_state");
  private static final long POLL = Native.function("poll");

  private Linux() {}

  /** {@code ProcessHandle} would read the settings for child processes. */
  public static long pid() {
    return call(GETPID, 0, 0, 0);
  }

  /** It leaves the child's status to whoever waits for it. */
  public static boolean hasChild(boolean inAnyGroup) {
    return call(WAITID, inAnyGroup ? P_ALL : P_PGID, call(GETPGRP, 0, 0, 0), 0, ONLY_LOOK, 0) == 0;
  }

  static long call(int number, long a, long b, long c) {
    return Native.syscall(number, a, b, c, 0, 0, 0);
  }

  static long call(int number, long a, long b, long c, long d, long e) {
    return Native.syscall(number, a, b, c, d, e, 0);
  }

  /**
   * Calls a C function that may take long, and returns its {@code int}. The VM takes the thread for
   * a sleeping one, because its exit waits 300 ms for any thread that is in native code. Both
   * states are safe for a collection, and the way back from a native method is the same from both.
   */
  static int callAsleep(long function, long a, long b, long c, long d) {
    return (int) Native.call(CALL_ASLEEP, THREAD_STATE, function, a, b, c, d);
  }

  /** Waits for one {@code struct pollfd}. Returns 1, or 0 at the timeout, or -1 on a signal. */
  static int poll(long pollFd, long timeoutMs) {
    return callAsleep(POLL, pollFd, 1, timeoutMs, 0);
  }

  /** Returns a system call's result, or throws its error in the C library's words. */
  static long check(long result) throws IOException {
    if (result < 0) {
      throw new IOException(Raw.text(Native.call(Native.function("strerror"), -result, 0, 0)));
    }
    return result;
  }

  /** Fails if the folder exists, because somebody else may have made it. */
  static void makePrivateFolder(String path) throws IOException {
    long text = Raw.allocate(path);
    try {
      check(call(MKDIR, text, OWNER_ONLY, 0));
    } finally {
      UNSAFE.freeMemory(text);
    }
  }
}
