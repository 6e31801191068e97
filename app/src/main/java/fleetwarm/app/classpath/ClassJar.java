package fleetwarm.app.classpath;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;

/**
 * Reads all class files of a jar, by its central directory.
 *
 * <p>{@code ZipFile} would do, but it sets up a stream, a buffer and a cleaner for each entry, and
 * on a cold JVM that costs over half as much again as inflating does. Every class is checked
 * against its CRC, so what is being overwritten is refused.
 */
final class ClassJar implements Closeable {
  // Signatures, and the sizes of the records' fixed parts, from PKWARE's APPNOTE.TXT.
  private static final long END = 0x06054b50;
  private static final long ZIP64_END = 0x06064b50;
  private static final long ZIP64_LOCATOR = 0x07064b50;
  private static final long DIRECTORY_ENTRY = 0x02014b50;
  private static final int END_BYTES = 22;
  private static final int ZIP64_END_BYTES = 56;
  private static final int ZIP64_LOCATOR_BYTES = 20;
  private static final int DIRECTORY_ENTRY_BYTES = 46;
  private static final int LOCAL_HEADER_BYTES = 30;
  private static final int MAX_COMMENT_BYTES = 0xFFFF;
  private static final int ZIP64_EXTRA = 1;
  private static final long SEE_ZIP64_EXTRA = 0xFFFFFFFFL;

  private static final int WINDOW_BYTES = 128 << 10;
  private static final int MAX_DIRECTORY_BYTES = 256 << 20;

  /** Stands for a class that cannot be unpacked. Only its identity tells it from an empty file. */
  static final byte[] DAMAGED = {};

  private final RandomAccessFile file;
  private final long fileLength;
  private final Inflater inflater = new Inflater(/* nowrap= */ true);
  private final CRC32 checksum = new CRC32();

  // The part of the file last read. Entries mostly lie in order, so one read serves many.
  private byte[] window;
  private long windowStart;
  private int windowLength;

  /** Where the archive starts in the file: a jar may have a start-up script in front. */
  private long archiveStart;

  private byte[] manifest = {};
  private boolean marksDamage;

  private ClassJar(File jar, byte[] buffer) throws IOException {
    this.window = buffer;
    this.file = new RandomAccessFile(jar, "r");
    this.fileLength = file.length();
  }

  /** Returns the classes of {@code jar} as its manifest presents them. */
  static Place.Contents read(File jar) throws IOException {
    return read(jar, false);
  }

  /** Does the same, but a class may be {@link #DAMAGED} without harm to the others. */
  static Place.Contents readEach(File jar) throws IOException {
    return read(jar, true);
  }

  private static Place.Contents read(File jar, boolean marksDamage) throws IOException {
    try (ClassJar reader = new ClassJar(jar, newBuffer())) {
      reader.marksDamage = marksDamage;
      Map<String, byte[]> classes = reader.readClasses();
      return JarManifest.apply(reader.manifest, jar, classes);
    } catch (IndexOutOfBoundsException e) {
      throw new IOException("the jar's directory is damaged", e);
    }
  }

  static boolean isJar(File file) throws IOException {
    try (ClassJar reader = new ClassJar(file, newBuffer())) {
      return reader.findEndRecord() >= 0;
    }
  }

  /** If bytes follow the end record, it may be that of a jar within one that is half copied. */
  static boolean isWhole(File file) throws IOException {
    try (ClassJar reader = new ClassJar(file, newBuffer())) {
      int end = reader.findEndRecord();
      return end >= 0 && end + END_BYTES + u16(reader.window, end + 20) == reader.windowLength;
    }
  }

  /** Returns the CRC of a jar's directory, or -1 for another file. Jars may share a buffer. */
  static long checksumOfDirectory(File file, byte[] buffer) throws IOException {
    try (ClassJar reader = new ClassJar(file, buffer)) {
      return reader.findEndRecord() < 0 ? -1 : reader.checksumOfDirectory();
    }
  }

  static byte[] newBuffer() {
    return new byte[WINDOW_BYTES];
  }

  @Override
  public void close() throws IOException {
    inflater.end();
    file.close();
  }

  private Map<String, byte[]> readClasses() throws IOException {
    byte[] directory = readDirectory();
    // In the jar's order, which is often sorted already, so the fingerprint's sort is one pass.
    Map<String, byte[]> classes = new LinkedHashMap<>(directory.length / DIRECTORY_ENTRY_BYTES);
    for (int at = 0; at < directory.length; ) {
      at = readEntry(directory, at, classes);
    }
    return classes;
  }

  /** Returns its index in the window, or -1. */
  private int findEndRecord() throws IOException {
    int tailBytes = MAX_COMMENT_BYTES + END_BYTES + ZIP64_LOCATOR_BYTES + ZIP64_END_BYTES;
    int tailLength = (int) Math.min(fileLength, tailBytes);
    slideTo(fileLength - tailLength, tailLength);
    int end = tailLength - END_BYTES;
    while (end >= 0 && !isEndRecord(end)) {
      end--;
    }
    return Math.max(end, -1);
  }

  private byte[] readDirectory() throws IOException {
    byte[] directory = new byte[seekDirectory()];
    file.readFully(directory);
    return directory;
  }

  private long checksumOfDirectory() throws IOException {
    for (int left = seekDirectory(); left > 0; left -= window.length) {
      int length = Math.min(left, window.length);
      file.readFully(window, 0, length);
      checksum.update(window, 0, length);
    }
    return checksum.getValue();
  }

  /** Moves the file's position to the directory, and returns its size. */
  private int seekDirectory() throws IOException {
    int end = findEndRecord();
    if (end < 0) {
      throw new ZipException("it is not a jar, or it is cut short");
    }
    long size = u32(window, end + 12);
    long offset = u32(window, end + 16);
    int zip64 = end - ZIP64_LOCATOR_BYTES - ZIP64_END_BYTES;
    if (zip64 >= 0
        && u32(window, zip64) == ZIP64_END
        && u32(window, end - ZIP64_LOCATOR_BYTES) == ZIP64_LOCATOR) {
      size = u64(window, zip64 + 40);
      offset = u64(window, zip64 + 48);
      end = zip64;
    }
    long start = windowStart + end - size;
    if (size < 0 || size > MAX_DIRECTORY_BYTES || start < 0) {
      throw new ZipException("the jar's directory is damaged");
    }
    archiveStart = start - offset;
    file.seek(start);
    return (int) size;
  }

  private boolean isEndRecord(int at) {
    return u32(window, at) == END && at + END_BYTES + u16(window, at + 20) <= windowLength;
  }

  /**
   * Reads the entry listed at {@code at} if it is a class or the manifest, and returns where the
   * next is listed.
   */
  private int readEntry(byte[] directory, int at, Map<String, byte[]> classes) throws IOException {
    if (u32(directory, at) != DIRECTORY_ENTRY) {
      throw new ZipException("the jar's directory is damaged");
    }
    int nameLength = u16(directory, at + 28);
    int extra = at + DIRECTORY_ENTRY_BYTES + nameLength;
    int extraEnd = extra + u16(directory, at + 30);
    String name = new String(directory, at + DIRECTORY_ENTRY_BYTES, nameLength, UTF_8);
    boolean isClass = name.endsWith(ClassFolder.SUFFIX);
    if (isClass || name.equalsIgnoreCase(JarFile.MANIFEST_NAME)) {
      long[] place = {u32(directory, at + 24), u32(directory, at + 20), u32(directory, at + 42)};
      widen(place, directory, extra, extraEnd);
      byte[] bytes;
      try {
        bytes = unpack(name, u16(directory, at + 10), place[0], place[1], place[2]);
        checksum.reset();
        checksum.update(bytes, 0, bytes.length);
        if (checksum.getValue() != u32(directory, at + 16)) {
          throw damaged(name);
        }
      } catch (ZipException e) {
        if (!isClass || !marksDamage) {
          throw e;
        }
        bytes = DAMAGED;
      }
      if (isClass) {
        classes.put(ClassFolder.withoutSuffix(name), bytes);
      } else {
        manifest = bytes;
      }
    }
    return extraEnd + u16(directory, at + 32);
  }

  /** Fills in those of an entry's size, packed size and offset that its Zip64 field holds. */
  private static void widen(long[] place, byte[] directory, int extra, int extraEnd) {
    for (int at = extra; at + 4 <= extraEnd; at += 4 + u16(directory, at + 2)) {
      if (u16(directory, at) == ZIP64_EXTRA) {
        for (int i = 0, next = at + 4; i < place.length; i++) {
          if (place[i] == SEE_ZIP64_EXTRA) {
            place[i] = u64(directory, next);
            next += Long.BYTES;
          }
        }
      }
    }
  }

  private byte[] unpack(String name, int method, long size, long packedSize, long offset)
      throws IOException {
    if ((size | packedSize) < 0 || Math.max(size, packedSize) > ClassFolder.MAX_CLASS_BYTES) {
      throw new ZipException(name + " is larger than 64 MiB");
    }
    int header = slideTo(archiveStart + offset, LOCAL_HEADER_BYTES);
    int headerLength = LOCAL_HEADER_BYTES + u16(window, header + 26) + u16(window, header + 28);
    int data = slideTo(archiveStart + offset + headerLength, (int) packedSize);
    byte[] bytes = new byte[(int) size];
    if (method == ZipEntry.STORED) {
      System.arraycopy(window, data, bytes, 0, bytes.length);
    } else if (method == ZipEntry.DEFLATED) {
      inflater.reset();
      inflater.setInput(window, data, (int) packedSize);
      try {
        inflater.inflate(bytes); // Too few bytes fail the CRC.
      } catch (DataFormatException e) {
        throw damaged(name);
      }
    } else {
      throw new ZipException(name + " is packed by method " + method + ", which jars do not use");
    }
    return bytes;
  }

  /** Makes the window hold a range of the file, and returns the range's index in it. */
  private int slideTo(long start, int length) throws IOException {
    if (start < 0 || start > fileLength - length) {
      throw new ZipException("the jar is cut short, or its directory is damaged");
    }
    if (start < windowStart || start + length > windowStart + windowLength) {
      if (length > window.length) {
        window = new byte[length];
      }
      windowStart = start;
      windowLength = (int) Math.min(window.length, fileLength - start);
      file.seek(start);
      file.readFully(window, 0, windowLength);
    }
    return (int) (start - windowStart);
  }

  private static ZipException damaged(String name) {
    return new ZipException(name + " is damaged");
  }

  private static int u16(byte[] bytes, int at) {
    return (bytes[at] & 0xFF) | (bytes[at + 1] & 0xFF) << 8;
  }

  private static long u32(byte[] bytes, int at) {
    return u16(bytes, at) | (long) u16(bytes, at + 2) << 16;
  }

  private static long u64(byte[] bytes, int at) {
    return u32(bytes, at) | u32(bytes, at + 4) << 32;
  }
}
