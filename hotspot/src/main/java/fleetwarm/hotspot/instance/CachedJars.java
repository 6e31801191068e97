package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.fingerprint.FileNames;
import fleetwarm.hotspot.fingerprint.Inode;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The files that an AOT cache stands for, as they were before main. The launcher lists them. */
final class CachedJars {
  private static final String STAMP = "fleetwarm.jars";
  private static final long BILLION = 1_000_000_000;

  final File folder;

  /** The text of the folder's key. */
  final String key;

  private final Map<File, @Nullable Inode> files = new HashMap<>();
  private boolean hasFolders;

  /** Throws if they are not those that the launcher has checked. */
  CachedJars(File keyFile) throws IOException {
    folder = Objects.requireNonNull(keyFile.getParentFile());
    String checked = System.clearProperty(STAMP);
    Inode cache = Inode.of(new File(folder, "fleetwarm.aot"));
    long stamp = cache == null ? 0 : stampOf(cache);
    try (RandomAccessFile file = FileNames.open(keyFile);
        InputStream in = new FileInputStream(file.getFD())) {
      key = new String(in.readAllBytes(), Charset.forName(System.getProperty("sun.jnu.encoding")));
    }
    for (String line : key.split("\n", 0)) {
      boolean isFolder = line.startsWith("folder ");
      boolean isAbsent = line.startsWith("absent ");
      if (isFolder || isAbsent || line.startsWith("jar ")) {
        File file = new File(line.substring(line.indexOf(' ') + 1));
        Inode inode = Inode.of(file);
        if ((inode == null) != isAbsent) {
          throw new IOException(file + " has changed");
        }
        files.put(file, inode);
        hasFolders |= isFolder;
        stamp += inode == null || isFolder ? 0 : stampOf(inode);
      }
    }
    if (checked != null && Long.parseLong(checked) != stamp) {
      throw new IOException("it or a jar has changed during the start");
    }
  }

  private static long stampOf(Inode file) {
    return Long.remainderUnsigned(file.number, BILLION)
        + file.changedNs / BILLION
        + file.changedNs % BILLION;
  }

  int count() {
    return files.size();
  }

  /** A class may appear in one at any time, and hide one of a jar. */
  boolean hasFolders() {
    return hasFolders;
  }

  /** One that may have been written, replaced, made or deleted since, or null. */
  @Nullable File changed() {
    for (Map.Entry<File, @Nullable Inode> file : files.entrySet()) {
      Inode then = file.getValue();
      Inode now = Inode.of(file.getKey());
      if (!Objects.equals(then, now)
          || (then != null && now != null && now.changedNs != then.changedNs)) {
        return file.getKey();
      }
    }
    return null;
  }
}
