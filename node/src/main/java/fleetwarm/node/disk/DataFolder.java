package fleetwarm.node.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * The layout of a node's data folder, and the lock that keeps a second node out of it. The lock's
 * file also shows that a store has been deleted: it is made after the store's folder, and gets a
 * byte after the store's files. So a first start that crashes is never taken for a loss.
 */
final class DataFolder implements AutoCloseable {
  private final Path root;
  private final FileChannel lock;
  private final Waits waits;

  /** The caller is waiting, and each sync of a folder counts as a step. */
  DataFolder(Path path, Waits waits) throws IOException {
    this.waits = waits;
    root = path.toAbsolutePath();
    Path lockFile = root.resolve("lock");
    if (!Files.exists(lockFile)) {
      createDurably(store());
    }
    lock = FileChannel.open(lockFile, CREATE, WRITE);
    if (!tryLock()) {
      lock.close();
      throw new IOException("another node is using the data folder " + root);
    }
  }

  Path store() {
    return root.resolve("store");
  }

  boolean hasLostItsStore() throws IOException {
    if (!Files.exists(store())) {
      return true;
    }
    try (Stream<Path> files = Files.list(store())) {
      return lock.size() > 0 && files.findAny().isEmpty();
    }
  }

  /** Makes room for a new store, and leaves the sign that a damaged one leaves. */
  void replaceLostStore() throws IOException {
    createDurably(aside());
    createDurably(store());
  }

  /** Call once the store has its files. */
  void noteStore() throws IOException {
    if (lock.size() == 0) {
      lock.write(ByteBuffer.wrap(new byte[] {'\n'}));
      lock.force(true);
      sync(root);
    }
  }

  /** Where the last damaged store is, if there was one. It is empty if that was deleted. */
  Path aside() {
    return root.resolve("damaged");
  }

  /** Moves the store aside, in place of the last damaged one, and returns where to. */
  Path setStoreAside() throws IOException {
    Path aside = aside();
    if (Files.exists(aside)) {
      try (Stream<Path> files = Files.walk(aside)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
    Files.move(store(), aside);
    createDurably(store());
    return aside;
  }

  /** Deletes tables and logs of the damaged store until so much is free. Returns whether any. */
  boolean shrinkAside(long wantedFreeBytes) {
    boolean hasShrunk = false;
    if (freeBytes() < wantedFreeBytes) {
      File[] files = aside().toFile().listFiles((folder, name) -> name.matches(".*[.](sst|log)"));
      for (int i = 0; files != null && i < files.length && freeBytes() < wantedFreeBytes; i++) {
        hasShrunk |= files[i].delete();
      }
    }
    return hasShrunk;
  }

  /** From the inodes of the store and of a file that RocksDB writes once. A rename keeps them. */
  long placeId() throws IOException {
    return 0x9E3779B97F4A7C15L * inode(store()) + inode(store().resolve("IDENTITY"));
  }

  /** Tells a file from all others, for as long as it is open. */
  static Object keyOf(Path file) throws IOException {
    return Files.getAttribute(file, "fileKey");
  }

  static boolean isStill(Path file, Object key) throws IOException {
    try {
      return key.equals(keyOf(file));
    } catch (NoSuchFileException deleted) {
      return false;
    }
  }

  void syncStore() throws IOException {
    sync(store());
  }

  private static long inode(Path path) throws IOException {
    return (Long) Files.getAttribute(path, "unix:ino");
  }

  long freeBytes() {
    return root.toFile().getUsableSpace();
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  /**
   * A folder survives a power loss only once its parent has been synced, which an operator or a
   * start that crashed may not have done.
   */
  private void createDurably(Path folder) throws IOException {
    Path real = Files.createDirectories(folder).toRealPath();
    Object device = Files.getAttribute(real, "unix:dev");
    for (Path parent = real.getParent();
        parent != null && device.equals(Files.getAttribute(parent, "unix:dev"));
        parent = parent.getParent()) {
      if (Files.isReadable(parent)) {
        sync(parent);
      }
    }
  }

  private void sync(Path folder) throws IOException {
    waits.begin();
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
    waits.begin();
  }
}
