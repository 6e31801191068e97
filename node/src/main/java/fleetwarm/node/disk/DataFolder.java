package fleetwarm.node.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** The layout of a node's data folder, and the lock that keeps a second node out of it. */
final class DataFolder implements AutoCloseable {
  private final Path root;
  private final FileChannel lock;

  DataFolder(Path path) throws IOException {
    root = path.toAbsolutePath();
    createDurably(store());
    lock = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    if (!tryLock()) {
      lock.close();
      throw new IOException("another node is using the data folder " + root);
    }
  }

  Path store() {
    return root.resolve("store");
  }

  /** Where the last damaged store is, if there was one. */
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

  /** From the inodes of the store and of a file that RocksDB writes once. A rename keeps them. */
  long placeId() throws IOException {
    return 0x9E3779B97F4A7C15L * inode(store()) + inode(store().resolve("IDENTITY"));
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

  /** A new folder survives a power loss only once its parent has been synced. */
  private static void createDurably(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent == null || Files.isDirectory(folder)) {
      return;
    }
    createDurably(parent);
    Files.createDirectories(folder);
    try (FileChannel channel = FileChannel.open(parent, READ)) {
      channel.force(true);
    }
  }
}
