package fleetwarm.hotspot.wire;

import static fleetwarm.hotspot.machine.Raw.UNSAFE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.hotspot.machine.Raw;
import java.util.Arrays;

/** Reads this process's files in /proc, without the JDK's streams. It belongs to one thread. */
public final class ProcFiles {
  private static final int OPEN = 2;
  private static final int PREAD = 17;
  private static final int GETDENTS64 = 217;
  private static final int O_CLOEXEC = 0x80000;
  private static final int MOST_BYTES = 4096;

  // In struct linux_dirent64.
  private static final int ENTRY_BYTES = 16;
  private static final int ENTRY_NAME = 19;

  private final long buffer = Raw.allocate(MOST_BYTES);

  /** The start of a file below /proc/self, or "" if it cannot be read. */
  public String text(String file) {
    return new String(Raw.bytes(buffer, read(file, 0, MOST_BYTES)), ISO_8859_1);
  }

  /** Reads memory that may have been unmapped. A failure gives 0. */
  public long word(long address) {
    return read("mem", address, Long.BYTES) == Long.BYTES ? Raw.word(buffer) : 0;
  }

  /** The first number after a label, or -1 if the text has no such label. */
  public static long number(String text, String label) {
    int at = text.indexOf(label);
    if (at < 0) {
      return -1;
    }
    long number = 0;
    for (at += label.length(); at < text.length() && text.charAt(at) != '\n'; at++) {
      char next = text.charAt(at);
      if (next >= '0' && next <= '9') {
        number = 10 * number + next - '0';
      } else if (text.charAt(at - 1) >= '0' && text.charAt(at - 1) <= '9') {
        break;
      }
    }
    return number;
  }

  /** The kernel's ids of the process's threads; none if they cannot be listed. */
  public int[] tasks() {
    int[] ids = new int[1];
    int count = 0;
    long descriptor = open("task");
    if (descriptor < 0) {
      return new int[0];
    }
    try {
      for (long bytes; (bytes = Linux.call(GETDENTS64, descriptor, buffer, MOST_BYTES)) > 0; ) {
        for (long at = buffer; at < buffer + bytes; at += Raw.u2(at + ENTRY_BYTES)) {
          int id = 0;
          for (long digit = at + ENTRY_NAME; UNSAFE.getByte(digit) >= '0'; digit++) {
            id = 10 * id + UNSAFE.getByte(digit) - '0';
          }
          if (id > 0) {
            ids = count < ids.length ? ids : Arrays.copyOf(ids, 2 * count);
            ids[count++] = id;
          }
        }
      }
    } finally {
      Linux.call(Linux.CLOSE, descriptor, 0, 0);
    }
    return Arrays.copyOf(ids, count);
  }

  private static long open(String file) {
    long path = Raw.allocate("/proc/self/" + file);
    long descriptor = Linux.call(OPEN, path, O_CLOEXEC, 0);
    UNSAFE.freeMemory(path);
    return descriptor;
  }

  private int read(String file, long offset, int bytes) {
    long descriptor = open(file);
    if (descriptor < 0) {
      return 0;
    }
    long count = Linux.call(PREAD, descriptor, buffer, bytes, offset, 0);
    Linux.call(Linux.CLOSE, descriptor, 0, 0);
    return (int) Math.max(0, count);
  }
}
