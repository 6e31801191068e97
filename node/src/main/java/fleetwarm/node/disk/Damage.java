package fleetwarm.node.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Tells whether a store that does not open has lost data. Bad, missing and unreadable files are
 * damage. A full disk, a lack of permission or a disk that is away leaves the data whole. RocksDB
 * has one code for most of these, and its words follow the locale, so the files are looked at.
 */
final class Damage {
  private Damage() {}

  static boolean explains(RocksDBException failure, Path store) throws IOException {
    Status status = failure.getStatus();
    if (status != null && status.getCode() == Status.Code.Corruption) {
      return true;
    }
    List<Path> named;
    try (Stream<Path> files = Files.list(store)) {
      String message = String.valueOf(failure.getMessage());
      named = files.filter(file -> isNamedIn(message, file)).toList();
    }
    for (Path file : named) {
      if (hasBadSector(file)) {
        return true;
      }
    }
    return lacksManifest(store);
  }

  /**
   * Reads a file of the store that has only a hint. One with a bad sector is deleted, and like one
   * that is missing it has no bytes.
   */
  static byte[] readHint(Path file) throws IOException {
    try {
      return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    } catch (IOException e) {
      if (!hasBadSector(file)) {
        throw new IOException(file + ": " + e.getMessage(), e);
      }
      Files.delete(file);
      return new byte[0];
    }
  }

  /** The second try shows that it was not the whole disk that failed for a moment. */
  private static boolean hasBadSector(Path file) throws IOException {
    return isUnreadable(file) && takesAWrite(file.resolveSibling("")) && isUnreadable(file);
  }

  static boolean isNamedIn(String message, Path file) {
    return message.contains("store/" + file.getFileName());
  }

  private static boolean lacksManifest(Path store) throws IOException {
    Path current = store.resolve("CURRENT");
    if (!Files.isRegularFile(current)) {
      return false;
    }
    String manifest = Files.readString(current, ISO_8859_1).strip();
    try (Stream<Path> files = Files.list(store)) {
      return files.noneMatch(file -> file.getFileName().toString().equals(manifest));
    }
  }

  /** A file that does not even open says nothing of its data, and that is thrown. */
  private static boolean isUnreadable(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      try {
        in.transferTo(OutputStream.nullOutputStream());
        return false;
      } catch (IOException badSector) {
        return true;
      }
    }
  }

  private static boolean takesAWrite(Path store) {
    Path probe = store.resolveSibling("probe");
    try {
      Files.write(probe, new byte[1], CREATE, WRITE, SYNC);
      boolean isBack = Files.readAllBytes(probe).length == 1;
      Files.delete(probe);
      return isBack;
    } catch (IOException failing) {
      return false;
    }
  }
}
