package fleetwarm.app.classpath;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/** Reads all class files of a jar. */
final class ClassJar {
  private ClassJar() {}

  /** Returns every class in {@code jar}, by internal name. */
  static Map<String, byte[]> read(File jar) throws IOException {
    Map<String, byte[]> classes = new HashMap<>();
    try (ZipFile zip = new ZipFile(jar)) {
      for (Enumeration<? extends ZipEntry> all = zip.entries(); all.hasMoreElements(); ) {
        ZipEntry entry = all.nextElement();
        if (entry.getName().endsWith(ClassFolder.SUFFIX)) {
          classes.put(ClassFolder.withoutSuffix(entry.getName()), readClass(zip, entry));
        }
      }
    }
    return classes;
  }

  private static byte[] readClass(ZipFile zip, ZipEntry entry) throws IOException {
    if (entry.getSize() > ClassFolder.MAX_CLASS_BYTES) {
      throw new ZipException(entry.getName() + " is larger than 64 MiB");
    }
    byte[] bytes = new byte[(int) entry.getSize()];
    try (InputStream in = zip.getInputStream(entry)) {
      int length = in.readNBytes(bytes, 0, bytes.length);
      CRC32 checksum = new CRC32();
      checksum.update(bytes, 0, length);
      if (checksum.getValue() != entry.getCrc()) {
        throw new ZipException(entry.getName() + " is damaged");
      }
    }
    return bytes;
  }
}
