package fleetwarm.hotspot.secrets;

import static fleetwarm.hotspot.fingerprint.Region.number;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.fingerprint.Coverage;
import fleetwarm.hotspot.fingerprint.Region;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * A zip archive, at eight bytes of heap an entry. {@code ZipFile} would not do: it cannot open a
 * jar within a jar, and keeps the file open and its whole directory on the heap.
 */
final class Jar {
  private static final int END = 0x06054b50;
  private static final int END_SIZE = 22;
  private static final int ZIP64_LOCATOR = 0x07064b50;
  private static final int ZIP64_LOCATOR_SIZE = 20;
  private static final int ZIP64_END_SIZE = 56;
  private static final int HEADER_SIZE = 46;
  private static final int LOCAL_HEADER_SIZE = 30;
  private static final String VERSIONS = "META-INF/versions/";
  private static final int VERSIONS_HASH = hash(VERSIONS.getBytes(UTF_8), 0, VERSIONS.length());

  private final Region file;
  private final Region archive;
  private final Region directory;

  /** For each entry, the hash of its name and then its place in the directory. Sorted. */
  private final long[] index;

  private boolean hasVersions;

  /** Of the whole file, or -1 until it is needed. */
  private long checksum = -1;

  Jar(Region file) throws IOException {
    this.file = file;
    byte[] tail = tailOf(file, 128);
    if (endIn(tail) < 0) {
      tail = tailOf(file, 66_000);
    }
    int end = endIn(tail);
    if (end < 0) {
      throw new IOException("not a zip archive");
    }
    long size = number(tail, end + 12, 4);
    long offset = number(tail, end + 16, 4);
    if (end >= ZIP64_LOCATOR_SIZE && number(tail, end - ZIP64_LOCATOR_SIZE, 4) == ZIP64_LOCATOR) {
      end -= ZIP64_LOCATOR_SIZE + ZIP64_END_SIZE;
      byte[] wide = file.read(file.length - tail.length + end, ZIP64_END_SIZE);
      size = number(wide, 40, 8);
      offset = number(wide, 48, 8);
    }
    long directoryStart = file.length - tail.length + end - size;
    directory = file.part(directoryStart, size);
    // An executable jar begins with a script, which its offsets may leave out.
    archive = file.part(directoryStart - offset, offset);
    index = indexOf(directory.read(0, size));
  }

  private static byte[] tailOf(Region file, long most) throws IOException {
    long size = Math.min(most, file.length);
    return file.read(file.length - size, size);
  }

  private static int endIn(byte[] tail) {
    int at = tail.length - END_SIZE;
    while (at >= 0 && number(tail, at, 4) != END) {
      at--;
    }
    return at;
  }

  private long[] indexOf(byte[] headers) throws IOException {
    long[] entries = new long[headers.length / HEADER_SIZE];
    int count = 0;
    for (int at = 0; at + HEADER_SIZE <= headers.length; at = next(headers, at)) {
      int name = at + HEADER_SIZE;
      int length = (int) number(headers, at + 28, 2);
      if (name + length > headers.length) {
        throw new IOException("a zip archive's directory ends early");
      }
      entries[count++] = (long) hash(headers, name, length) << 32 | at;
      hasVersions |=
          length > VERSIONS.length()
              && headers[name] == 'M'
              && hash(headers, name, VERSIONS.length()) == VERSIONS_HASH;
    }
    entries = Arrays.copyOf(entries, count);
    Arrays.sort(entries);
    return entries;
  }

  private static int next(byte[] headers, int at) {
    long name = number(headers, at + 28, 2);
    return at
        + HEADER_SIZE
        + (int) (name + number(headers, at + 30, 2) + number(headers, at + 32, 2));
  }

  private static int hash(byte[] bytes, int from, int length) {
    int hash = 0;
    for (int i = from; i < from + length; i++) {
      hash = 31 * hash + bytes[i];
    }
    return hash;
  }

  /** Tells whether the fingerprint covers it whole, as a jar within an archive. */
  boolean isIn(Coverage coverage) throws IOException {
    if (checksum < 0) {
      checksum = file.checksum();
    }
    return coverage.hasNested(checksum, file.length);
  }

  List<String> names() throws IOException {
    List<String> names = new ArrayList<>();
    byte[] headers = directory.read(0, directory.length);
    for (int at = 0; at + HEADER_SIZE <= headers.length; at = next(headers, at)) {
      names.add(new String(headers, at + HEADER_SIZE, (int) number(headers, at + 28, 2), UTF_8));
    }
    return names;
  }

  /** The content of an entry, in the newest version that this JDK would take. */
  byte @Nullable [] read(String name) throws IOException {
    byte[] header = null;
    for (int v = Runtime.version().feature(); hasVersions && header == null && v >= 9; v--) {
      header = headerOf(VERSIONS + v + "/" + name);
    }
    header = header == null ? headerOf(name) : header;
    if (header == null) {
      return null;
    }
    long size = number(header, 20, 4);
    byte[] content =
        isStored(header)
            ? archive.read(contentStart(header), size)
            : archive.inflate(contentStart(header), size, number(header, 24, 4), true);
    CRC32 crc = new CRC32();
    crc.update(content);
    if (crc.getValue() != number(header, 16, 4)) {
      throw new IOException(name + " is damaged");
    }
    return content;
  }

  /** A jar that is stored in this one without compression, as Spring Boot's are. */
  @Nullable Jar nested(String name) throws IOException {
    byte[] header = headerOf(name);
    return header == null || !isStored(header)
        ? null
        : new Jar(archive.part(contentStart(header), number(header, 20, 4)));
  }

  private static boolean isStored(byte[] header) {
    return number(header, 10, 2) == 0;
  }

  private long contentStart(byte[] header) throws IOException {
    long at = number(header, 42, 4);
    byte[] local = archive.read(at, LOCAL_HEADER_SIZE);
    return at + LOCAL_HEADER_SIZE + number(local, 26, 2) + number(local, 28, 2);
  }

  private byte @Nullable [] headerOf(String name) throws IOException {
    byte[] wanted = name.getBytes(UTF_8);
    int hash = hash(wanted, 0, wanted.length);
    int found = Arrays.binarySearch(index, (long) hash << 32);
    for (int i = found < 0 ? ~found : found; i < index.length && index[i] >> 32 == hash; i++) {
      int at = (int) index[i];
      byte[] header =
          directory.read(at, Math.min(HEADER_SIZE + wanted.length, directory.length - at));
      if (number(header, 28, 2) == wanted.length
          && Arrays.equals(header, HEADER_SIZE, header.length, wanted, 0, wanted.length)) {
        return header;
      }
    }
    return null;
  }
}
