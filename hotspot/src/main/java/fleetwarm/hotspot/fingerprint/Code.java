package fleetwarm.hotspot.fingerprint;

import fleetwarm.hotspot.vm.Digest;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.ZipException;

/**
 * A digest of the classes in jars and folders. Paths, times and other files do not count. What is
 * absent, unreadable or no jar is passed over, as the JVM does.
 */
final class Code {
  private final long startedAtMs;
  private final Set<File> seen = new HashSet<>();
  private final List<File> jars = new ArrayList<>();
  private long digest;

  /** Takes the time at which the JVM started. */
  Code(long startedAtMs) {
    this.startedAtMs = startedAtMs;
  }

  long digest() {
    return digest;
  }

  /** The jars that {@link #addEntry} has found. */
  List<File> jars() {
    return jars;
  }

  /** Adds an entry of a class path, and those that its manifest names. Their order counts. */
  void addEntry(File entry) throws IOException {
    if (!isNew(entry)) {
      return;
    }
    if (entry.isDirectory()) {
      add(ofFolder(entry, false));
      return;
    }
    try {
      Jar jar = new Jar(entry);
      add(ofJar(entry, jar));
      jars.add(entry);
      for (String url : jar.attribute("Class-Path").split(" ")) {
        if (!url.isEmpty()) {
          addUrl(entry, url);
        }
      }
    } catch (ZipException noJar) {
      // The JVM passes over it too.
    }
  }

  /** Adds a jar, or every class, jar and web archive below a folder. */
  void addTree(File root) throws IOException {
    if (!root.isDirectory()) {
      addEntry(root);
    } else if (isNew(root)) {
      add(ofFolder(root, true));
    }
  }

  private void addUrl(File jar, String url) throws IOException {
    File named = new File(url);
    if (url.indexOf(':') >= 0 || url.indexOf('%') >= 0) {
      try {
        URI uri = URI.create(url);
        if (uri.getPath() == null || (uri.isAbsolute() && !uri.getScheme().equals("file"))) {
          return;
        }
        named = new File(uri.getPath());
      } catch (IllegalArgumentException noUrl) {
        return;
      }
    }
    File folder = jar.getCanonicalFile().getParentFile();
    addEntry(named.isAbsolute() ? named : new File(folder, named.getPath()));
  }

  private void add(long part) {
    digest = part == 0 ? digest : Digest.mix(digest, part);
  }

  /** An empty path would mean the current folder. */
  private boolean isNew(File file) throws IOException {
    return !file.getPath().isEmpty() && file.canRead() && seen.add(file.getCanonicalFile());
  }

  /**
   * A jar that has been replaced since the start is not the one that runs. With a cache that was
   * away, that can be long ago. Its time then makes this a build of its own.
   */
  private long ofJar(File file, Jar jar) throws IOException {
    long changedAtMs = file.lastModified();
    boolean replaced = changedAtMs > startedAtMs && changedAtMs <= System.currentTimeMillis();
    return jar.digest + (replaced ? changedAtMs : 0);
  }

  /**
   * On a class path, a folder such as {@code .} also holds logs, data and jars that don't count.
   */
  private long ofFolder(File folder, boolean whole) throws IOException {
    long sum = 0;
    for (String name : Objects.requireNonNullElse(folder.list(), new String[0])) {
      File file = new File(folder, name);
      if (name.endsWith(".class") && file.isFile()) {
        sum += ofClass(file);
      } else if (file.isDirectory()) {
        // A servlet container is unpacking a web archive into the folder of its name.
        boolean counts = whole ? !new File(folder, name + ".war").isFile() : !name.contains(".");
        sum += counts && isNew(file) ? ofFolder(file, whole) : 0;
      } else if (whole && (name.endsWith(".jar") || name.endsWith(".war")) && isNew(file)) {
        try {
          sum += ofJar(file, new Jar(file));
        } catch (ZipException noJar) {
          // It holds no code, then.
        }
      }
    }
    return sum;
  }

  private static long ofClass(File file) throws IOException {
    if (!file.canRead()) {
      return 0;
    }
    try (InputStream in = new FileInputStream(file)) {
      byte[] bytes = in.readAllBytes();
      CRC32 checksum = new CRC32();
      checksum.update(bytes);
      return Jar.ofContent(checksum.getValue(), bytes.length);
    }
  }
}
