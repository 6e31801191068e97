package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.wire.Alias;
import java.io.File;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * In the C locale, {@code java.io} reaches no file with a letter outside ASCII in its path. There
 * we take names for UTF-8, and these do what {@code java.io} would do in such a locale.
 */
public final class FileNames {
  private static final int ACCESS = 21;
  private static final int READABLE = 4;

  private FileNames() {}

  /** The file whose path has this text's bytes in UTF-8, or null if the locale has no such path. */
  public static @Nullable File of(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    String path = new String(bytes, Inode.NAMES);
    return Arrays.equals(path.getBytes(Inode.NAMES), bytes) ? new File(path) : null;
  }

  public static boolean canRead(File file) {
    if (!isOutOfReach(file)) {
      return file.canRead();
    }
    long path = Inode.allocate(file);
    long result = Native.syscall(ACCESS, path, READABLE, 0, 0, 0, 0);
    Raw.UNSAFE.freeMemory(path);
    return result == 0;
  }

  static boolean isFile(File file) {
    Inode inode = Inode.of(file);
    return inode != null && inode.isFile();
  }

  static File canonical(File file) throws IOException {
    File real = file.getCanonicalFile();
    if ((!isOutOfReach(file) && !isOutOfReach(real)) || Inode.of(file) == null) {
      return real;
    }
    File alias = Alias.of(file);
    try {
      return Inode.targetOf(alias);
    } finally {
      Alias.drop(alias);
    }
  }

  private static boolean isOutOfReach(File file) {
    String path = file.getPath();
    return !Inode.NAMES.equals(Inode.PATHS) && path.getBytes(UTF_8).length != path.length();
  }
}
