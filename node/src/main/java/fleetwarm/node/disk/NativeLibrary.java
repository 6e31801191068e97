package fleetwarm.node.disk;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/**
 * Loads RocksDB's native code. RocksDB unpacks it into the temp folder and deletes it at exit, so
 * every killed process would leave a copy. Here it is deleted as soon as it is loaded.
 */
final class NativeLibrary {
  /** More than it takes in the temp folder, where it keeps its room until the process ends. */
  static final long BYTES = 20 << 20;

  private NativeLibrary() {}

  static synchronized void load() throws IOException {
    if (RocksDB.rocksdbVersion() != null) {
      return;
    }
    Path folder = Files.createTempDirectory("fleetwarm-rocksdb");
    try {
      Exit.prepare(folder);
      NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
      RocksDB.loadLibrary();
    } finally {
      try (Stream<Path> files = Files.list(folder)) {
        files.map(Path::toFile).forEach(File::delete);
      }
      folder.toFile().delete();
    }
  }
}
