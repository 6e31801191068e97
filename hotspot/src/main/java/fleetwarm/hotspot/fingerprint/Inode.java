package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import java.io.File;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/**
 * What the kernel knows of a file. No program can set the time of its last change, as it can that
 * of its last write. NIO's attributes would read settings that the service may yet make.
 */
public final class Inode {
  /** That of paths in {@code java.io}. */
  static final Charset PATHS = Charset.forName(System.getProperty("sun.jnu.encoding"));

  /** That of the paths that we give the kernel: see {@link FileNames}. */
  static final Charset NAMES = PATHS.equals(US_ASCII) ? UTF_8 : PATHS;

  private static final int STAT = 4;
  private static final int LSTAT = 6;
  private static final int READLINK = 89;
  private static final int LONGEST_PATH = 4096;
  private static final int GETEUID = 107;
  private static final int STATFS = 137;
  private static final int CLOCK_GETTIME = 228;
  static final int STAT_BYTES = 144;
  private static final int NUMBER = 8;
  private static final int MODE = 24;
  private static final int OWNER = 28;
  private static final int SIZE = 48;
  private static final int WRITTEN = 88;
  private static final int CHANGED = 104;
  private static final int TYPE_BITS = 0170000;
  private static final int FOLDER = 0040000;
  private static final int REGULAR = 0100000;
  private static final int LINK = 0120000;

  /**
   * The kernel's numbers for ext4, XFS, Btrfs, ZFS, F2FS, overlayfs, tmpfs, ramfs, SquashFS and
   * EROFS.
   */
  private static final int[] LOCAL_FILE_SYSTEMS = {
    0xef53,
    0x58465342,
    0x9123683e,
    0x2fc12fc1,
    0xf2f52010,
    0x794c7630,
    0x01021994,
    0x858458f6,
    0x73717368,
    0xe0f5e1e2
  };

  public final long changedNs;
  final long writtenNs;
  final long bytes;
  final long device;
  public final long number;
  private final int owner;
  private final int type;

  /** Takes the address of a {@code struct stat}. */
  Inode(long stat) {
    bytes = Raw.word(stat + SIZE);
    device = Raw.word(stat);
    number = Raw.word(stat + NUMBER);
    owner = Raw.i4(stat + OWNER);
    type = Raw.i4(stat + MODE) & TYPE_BITS;
    writtenNs = timeAt(stat + WRITTEN);
    changedNs = timeAt(stat + CHANGED);
  }

  /** Null if the path leads nowhere. */
  public static @Nullable Inode of(File file) {
    return ask(STAT, file);
  }

  /** The same, but of a symbolic link itself. */
  static @Nullable Inode at(File file) {
    return ask(LSTAT, file);
  }

  /** Tells whether a path names a folder of this process's user, and no link to one. */
  public static boolean isOwnFolder(File file) {
    Inode inode = at(file);
    return inode != null
        && inode.isFolder()
        && inode.owner == (int) Native.syscall(GETEUID, 0, 0, 0, 0, 0, 0);
  }

  /** Tells whether a path lies on a file system that is known to go by {@link #nowMs}. */
  static boolean isDatedHere(File file) {
    long path = allocate(file);
    long statfs = Raw.allocate(STAT_BYTES);
    try {
      Native.syscall(STATFS, path, statfs, 0, 0, 0, 0);
      for (int kind : LOCAL_FILE_SYSTEMS) {
        if (Raw.i4(statfs) == kind) {
          return true;
        }
      }
      return false;
    } finally {
      Raw.UNSAFE.freeMemory(statfs);
      Raw.UNSAFE.freeMemory(path);
    }
  }

  /** The clock by which the kernel dates files. A preloaded library can give the JVM another. */
  static long nowMs() {
    long timespec = Raw.allocate(2 * Long.BYTES);
    try {
      Native.syscall(CLOCK_GETTIME, 0, timespec, 0, 0, 0, 0);
      return timeAt(timespec) / 1_000_000;
    } finally {
      Raw.UNSAFE.freeMemory(timespec);
    }
  }

  /** The path that a link holds, or the link's own if it has gone. */
  static File targetOf(File link) {
    long path = allocate(link);
    long text = Raw.allocate(LONGEST_PATH);
    try {
      long length = Native.syscall(READLINK, path, text, LONGEST_PATH, 0, 0, 0);
      if (length < 0) {
        return link;
      }
      File target = new File(new String(Raw.bytes(text, (int) length), NAMES));
      return target.isAbsolute() ? target : new File(link.getParentFile(), target.getPath());
    } finally {
      Raw.UNSAFE.freeMemory(text);
      Raw.UNSAFE.freeMemory(path);
    }
  }

  /** The kernel's, which {@code user.dir} need not be. */
  static File currentFolder() {
    return targetOf(new File("/proc/self/cwd"));
  }

  /** A path in C's form, which the caller frees. */
  static long allocate(File file) {
    byte[] bytes = file.getPath().getBytes(NAMES);
    long path = Raw.allocate(bytes.length + 1L);
    Raw.put(path, bytes);
    return path;
  }

  /** Tells whether a path still leads to this file, and nothing has been done to it. */
  boolean isStill(File path) {
    Inode now = of(path);
    return now != null && now.equals(this) && now.changedNs == changedNs;
  }

  boolean isFolder() {
    return type == FOLDER;
  }

  boolean isFile() {
    return type == REGULAR;
  }

  boolean isLink() {
    return type == LINK;
  }

  /** Tells whether it is the same file, whatever has been done to it. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Inode inode && inode.device == device && inode.number == number;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(number);
  }

  private static @Nullable Inode ask(int call, File file) {
    long path = allocate(file);
    long stat = Raw.allocate(STAT_BYTES);
    try {
      return Native.syscall(call, path, stat, 0, 0, 0, 0) < 0 ? null : new Inode(stat);
    } finally {
      Raw.UNSAFE.freeMemory(stat);
      Raw.UNSAFE.freeMemory(path);
    }
  }

  private static long timeAt(long timespec) {
    return Raw.word(timespec) * 1_000_000_000 + Raw.word(timespec + Long.BYTES);
  }
}
