package fleetwarm.app.classpath;

import fleetwarm.codec.zip.Entries;
import fleetwarm.codec.zip.Source;
import fleetwarm.codec.zip.Zip;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.zip.CRC32;
import java.util.zip.ZipException;

/** A jar on a guest's path, of which all class files are read at once. */
final class ClassJar implements Source, Closeable {
  private static final int PIECE_BYTES = 128 << 10;

  /** Stands for a class that cannot be unpacked. Only its identity tells it from an empty file. */
  static final byte[] DAMAGED = {};

  private final RandomAccessFile file;
  private final long length;

  private ClassJar(File jar) throws IOException {
    file = new RandomAccessFile(jar, "r");
    length = file.length();
  }

  /** Returns the classes of {@code jar} as its manifest presents them. */
  static Place.Contents read(File jar) throws IOException {
    return read(jar, false);
  }

  /** Does the same, but a class may be {@link #DAMAGED} without harm to the others. */
  static Place.Contents readEach(File jar) throws IOException {
    return read(jar, true);
  }

  private static Place.Contents read(File file, boolean marksDamage) throws IOException {
    // In the jar's order, which is often sorted already, so the fingerprint's sort is one pass.
    Map<String, byte[]> classes = new LinkedHashMap<>();
    byte[] manifest = {};
    try (ClassJar jar = new ClassJar(file);
        Entries entry = new Zip(jar).entries(PIECE_BYTES)) {
      while (entry.advance()) {
        if (entry.name().endsWith(ClassFolder.SUFFIX)) {
          classes.put(ClassFolder.withoutSuffix(entry.name()), readClass(entry, marksDamage));
        } else if (entry.name().equalsIgnoreCase(JarFile.MANIFEST_NAME)) {
          manifest = entry.read();
        }
      }
    }
    return JarManifest.apply(manifest, file, classes);
  }

  private static byte[] readClass(Entries entry, boolean marksDamage) throws IOException {
    try {
      return entry.read();
    } catch (ZipException e) {
      if (marksDamage) {
        return DAMAGED;
      }
      throw e;
    }
  }

  static boolean isJar(File file) throws IOException {
    try (ClassJar jar = new ClassJar(file)) {
      return Zip.hasEnd(jar);
    }
  }

  static boolean isWhole(File file) throws IOException {
    try (ClassJar jar = new ClassJar(file)) {
      return Zip.isWhole(jar);
    }
  }

  /** Returns the CRC of a jar's directory, or -1 for another file. Jars may share a buffer. */
  static long checksumOfDirectory(File file, byte[] buffer) throws IOException {
    try (ClassJar jar = new ClassJar(file)) {
      if (!Zip.hasEnd(jar)) {
        return -1;
      }
      Source directory = new Zip(jar).directory();
      CRC32 checksum = new CRC32();
      for (long done = 0; done < directory.length(); done += buffer.length) {
        int count = (int) Math.min(directory.length() - done, buffer.length);
        directory.read(done, buffer, count);
        checksum.update(buffer, 0, count);
      }
      return checksum.getValue();
    }
  }

  static byte[] newBuffer() {
    return new byte[PIECE_BYTES];
  }

  @Override
  public long length() {
    return length;
  }

  @Override
  public void read(long from, byte[] into, int count) throws IOException {
    file.seek(from);
    file.readFully(into, 0, count);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
