package fleetwarm.hotspot.fingerprint;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import java.io.File;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The names in a folder, one at a time. {@code File.list} puts all of them on the heap. */
final class Folder implements AutoCloseable {
  private static final int OPEN = 2;
  private static final int CLOSE = 3;
  private static final int GETDENTS = 217;
  private static final int ONLY_A_FOLDER_AND_NOT_FOR_CHILDREN = 0x10000 | 0x80000;
  private static final int ENOENT = 2;
  private static final int BUFFER_BYTES = 16 << 10;

  // struct linux_dirent64.
  private static final int LENGTH = 16;
  private static final int TYPE = 18;
  private static final int NAME = 19;
  private static final int REGULAR = 8;

  private final File folder;
  private final long descriptor;
  private final long buffer;
  private long entry;
  private long next;
  private long end;

  Folder(File folder) throws IOException {
    this.folder = folder;
    long path = Inode.allocate(folder);
    descriptor = Native.syscall(OPEN, path, ONLY_A_FOLDER_AND_NOT_FOR_CHILDREN, 0, 0, 0, 0);
    Raw.UNSAFE.freeMemory(path);
    check(descriptor);
    buffer = Raw.allocate(BUFFER_BYTES);
  }

  /** Null at the end, and in a folder that has gone. */
  @Nullable String next() throws IOException {
    while (next < end || fill()) {
      entry = next;
      next += Raw.u2(entry + LENGTH);
      int length = 0;
      while (Raw.u1(entry + NAME + length) != 0) {
        length++;
      }
      String name = new String(Raw.bytes(entry + NAME, length), Inode.NAMES);
      if (!name.equals(".") && !name.equals("..")) {
        return name;
      }
    }
    return null;
  }

  /** Tells whether the last name is known to be neither a folder's nor a link's. */
  boolean isAtFile() {
    return Raw.u1(entry + TYPE) == REGULAR;
  }

  private boolean fill() throws IOException {
    long bytes =
        descriptor < 0 ? 0 : Native.syscall(GETDENTS, descriptor, buffer, BUFFER_BYTES, 0, 0, 0);
    check(bytes);
    next = buffer;
    end = buffer + bytes;
    return bytes > 0;
  }

  private void check(long result) throws IOException {
    if (result < 0 && result != -ENOENT) {
      throw new IOException("listing " + folder + " fails with error " + -result);
    }
  }

  @Override
  public void close() {
    Raw.UNSAFE.freeMemory(buffer);
    if (descriptor >= 0) {
      Native.syscall(CLOSE, descriptor, 0, 0, 0, 0, 0);
    }
  }
}
