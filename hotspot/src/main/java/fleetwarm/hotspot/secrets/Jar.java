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
    if (size < 0 || size > Integer.MAX_VALUE) {
      throw new IOException("a zip archive claims a directory of " + size + " bytes");
    }
    index = readIndex();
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

  private long[] readIndex() throws IOException {
    int count = 0;
    for (Headers headers = new Headers(directory); headers.advance(); ) {
      count++;
    }
    long[] entries = new long[count];
    Headers headers = new Headers(directory);
    for (int i = 0; i < count; i++) {
      if (!headers.advance()) {
        throw new IOException("a zip archive has changed");
      }
      byte[] piece = headers.piece;
      entries[i] = (long) hash(piece, headers.name, headers.nameLength) << 32 | headers.place;
      hasVersions |=
          headers.nameLength > VERSIONS.length()
              && piece[headers.name] == 'M'
              && hash(piece, headers.name, VERSIONS.length()) == VERSIONS_HASH;
    }
    Arrays.sort(entries);
    return entries;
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
    for (Headers headers = new Headers(directory); headers.advance(); ) {
      names.add(new String(headers.piece, headers.name, headers.nameLength, UTF_8));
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

  /** Walks a directory, of which it holds one piece at a time. */
  private static final class Headers {
    private static final int LONGEST = HEADER_SIZE + 0xFFFF;
    private static final int PIECE_SIZE = 3 * LONGEST;

    private final Region directory;
    private long pieceStart;
    private long next;

    byte[] piece = new byte[0];

    /** Of the header, in the directory. */
    long place;

    /** Where its name starts in the piece. */
    int name;

    int nameLength;

    Headers(Region directory) {
      this.directory = directory;
    }

    /** Goes to the next header, if there is one. */
    boolean advance() throws IOException {
      place = next;
      long left = directory.length - place;
      if (left < HEADER_SIZE) {
        return false;
      }
      if (place + Math.min(LONGEST, left) > pieceStart + piece.length) {
        pieceStart = place;
        piece = directory.read(place, Math.min(PIECE_SIZE, left));
      }
      int at = (int) (place - pieceStart);
      name = at + HEADER_SIZE;
      nameLength = (int) number(piece, at + 28, 2);
      if (name + nameLength > piece.length) {
        throw new IOException("a zip archive's directory ends early");
      }
      next += HEADER_SIZE + nameLength + number(piece, at + 30, 2) + number(piece, at + 32, 2);
      return true;
    }
  }
}
