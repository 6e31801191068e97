package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.codec.zip.Zip;
import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * The JDK keeps the index of each open jar, with the checksums of its classes. That tells a jar
 * that was touched, linked or given other permissions from one that was written, as no time does.
 */
final class OpenJars {
  private OpenJars() {}

  /** Tells whether the JVM has this file open, and it still holds what it did then. */
  static boolean isUnchanged(File file, Inode inode) throws IOException {
    List<byte[]> indexes = indexesOf(file, inode);
    if (indexes.isEmpty()) {
      return false;
    }
    try (CodeFile in = new CodeFile(file)) {
      Hash now = Hashes.of(new Zip(in).directory());
      for (byte[] index : indexes) {
        int length = index.length - Make.BYTES_AFTER_INDEX_OF_JAR;
        if (!Hash.of(length == index.length ? index : Arrays.copyOf(index, length)).equals(now)) {
          return false;
        }
      }
      return true;
    } catch (ZipException noJar) {
      return false;
    }
  }

  /** Tells whether a deleted jar is still open, and has no file for this class. */
  static boolean lacks(File gone, String className) {
    byte[] entry = className.replace('.', '/').concat(".class").getBytes(UTF_8);
    List<byte[]> indexes = indexesOf(gone, null);
    for (byte[] index : indexes) {
      for (int at = 0; at + entry.length <= index.length; at++) {
        if (Arrays.equals(index, at, at + entry.length, entry, 0, entry.length)) {
          return false;
        }
      }
    }
    return !indexes.isEmpty();
  }

  /**
   * Of the jars that were opened under a path that now leads to this file, or under a gone one's.
   */
  private static List<byte[]> indexesOf(File file, @Nullable Inode inode) {
    List<byte[]> indexes = new ArrayList<>();
    for (Object source : sources()) {
      Object key = read(source, source.getClass(), "key");
      if (key != null
          && read(key, key.getClass(), "file") instanceof File opened
          && (inode == null ? opened.equals(file) : inode.equals(Inode.of(opened)))
          && read(source, source.getClass(), "cen") instanceof byte[] index) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  /** This does not initialize the class, which would read the JDK's settings. */
  private static Object[] sources() {
    try {
      Class<?> type = Class.forName("java.util.zip.ZipFile$Source", false, null);
      if (read(type, type, "files") instanceof Map<?, ?> open) {
        synchronized (open) {
          return open.values().toArray();
        }
      }
      return new Object[0];
    } catch (ClassNotFoundException anotherJdk) {
      return new Object[0];
    }
  }

  private static @Nullable Object read(Object holder, Class<?> type, String field) {
    return Raw.UNSAFE.getReference(holder, Raw.UNSAFE.objectFieldOffset(type, field));
  }
}
