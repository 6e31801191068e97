package fleetwarm.hotspot.wire;

import fleetwarm.hotspot.machine.Raw;
import java.io.File;
import java.io.IOException;

/**
 * Gives a file a path in ASCII, for a locale in which {@code java.io} would garble its own. Each
 * alias keeps a descriptor until it is dropped.
 */
public final class Alias {
  private static final int OPENAT = 257;
  private static final int CURRENT_FOLDER = -100;
  private static final int CLOSE_ON_EXEC = 0x80000;
  private static final int ONLY_THE_PATH = 0x200000;
  private static final int CREATE_TO_WRITE = 0x41;
  private static final int BY_THE_UMASK = 0666;

  private Alias() {}

  /** For a file that exists. */
  public static File of(File file) throws IOException {
    return open(file, ONLY_THE_PATH);
  }

  /** Creates the file if it is missing. */
  public static File toWrite(File file) throws IOException {
    return open(file, CREATE_TO_WRITE);
  }

  /** Closing one that {@link #of} gave releases no lock on the file. */
  public static void drop(File alias) {
    Linux.call(Linux.CLOSE, Integer.parseInt(alias.getName()), 0, 0);
  }

  private static File open(File file, int flags) throws IOException {
    long path = Raw.allocate(file.getPath());
    long result = Linux.call(OPENAT, CURRENT_FOLDER, path, flags | CLOSE_ON_EXEC, BY_THE_UMASK, 0);
    Raw.UNSAFE.freeMemory(path);
    return new File("/proc/self/fd/" + Linux.check(result));
  }
}
