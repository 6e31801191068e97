package fleetwarm.codec.zip;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.zip.ZipException;

/** Where the parts of a zip archive lie. The numbers are from PKWARE's APPNOTE.TXT. */
public final class Zip {
  private static final long END = 0x06054b50;
  private static final long WIDE_END = 0x06064b50;
  private static final long WIDE_LOCATOR = 0x07064b50;
  private static final int END_BYTES = 22;
  private static final int WIDE_END_BYTES = 56;
  private static final int WIDE_LOCATOR_BYTES = 20;
  private static final int USUAL_TAIL_BYTES = 256;
  private static final int MOST_COMMENT_BYTES = 0xFFFF;
  private static final int MOST_DIRECTORY_BYTES = 256 << 20;

  final Source file;

  /** What offsets count from: a jar may have a start-up script in front. */
  final long start;

  private final Source directory;

  /** Throws {@link ZipException} if the file is no archive. */
  public Zip(Source file) throws IOException {
    this.file = file;
    Window tail = new Window(file, 0);
    long end = findEnd(file, tail);
    if (end < 0) {
      throw new ZipException("it is not a jar, or it is cut short");
    }
    int at = tail.slideTo(end, END_BYTES);
    long size = tail.u4(at + 12);
    long offset = tail.u4(at + 16);
    long wideEnd = end - WIDE_LOCATOR_BYTES - WIDE_END_BYTES;
    if (wideEnd >= 0) {
      at = tail.slideTo(wideEnd, WIDE_END_BYTES + WIDE_LOCATOR_BYTES);
      if (tail.u4(at) == WIDE_END && tail.u4(at + WIDE_END_BYTES) == WIDE_LOCATOR) {
        size = tail.u8(at + 40);
        offset = tail.u8(at + 48);
        end = wideEnd;
      }
    }
    if (size < 0 || (size == 0 && end > 0) || size > MOST_DIRECTORY_BYTES || size > end) {
      throw new ZipException("the jar's directory is damaged");
    }
    directory = file.part(end - size, size);
    start = end - size - offset;
  }

  /** Tells whether a file has an archive's last record. */
  public static boolean hasEnd(Source file) throws IOException {
    return findEnd(file, new Window(file, 0)) >= 0;
  }

  /** Without that record's first bytes near its end, no reader takes a file for an archive. */
  public static boolean hasEndSignature(Source file) throws IOException {
    long length = Math.min(file.length(), 2L * MOST_COMMENT_BYTES);
    return new String(file.read(file.length() - length, length), ISO_8859_1).contains("PK\5\6");
  }

  /** If bytes follow that record, it may be that of a jar within one that is half copied. */
  public static boolean isWhole(Source file) throws IOException {
    Window tail = new Window(file, 0);
    long end = findEnd(file, tail);
    return end >= 0 && end + recordBytes(tail, tail.slideTo(end, END_BYTES)) == file.length();
  }

  /** The list of the entries, as it is stored. It has each one's checksum. */
  public Source directory() {
    return directory;
  }

  /** As many as its directory has room for. */
  public long mostEntries() {
    return directory.length() / Entries.HEADER_BYTES;
  }

  /** A cursor before the first entry, which reads at least so many bytes at a time. */
  public Entries entries(int aheadBytes) {
    return new Entries(this, aheadBytes);
  }

  /** Returns the record's position, or -1. */
  private static long findEnd(Source file, Window tail) throws IOException {
    long end = findEnd(file, tail, USUAL_TAIL_BYTES);
    return end >= 0 ? end : findEnd(file, tail, END_BYTES + MOST_COMMENT_BYTES);
  }

  private static long findEnd(Source file, Window tail, int mostBytes) throws IOException {
    int length = (int) Math.min(file.length(), mostBytes);
    int first = tail.slideTo(file.length() - length, length);
    for (int at = length - END_BYTES; at >= 0; at--) {
      if (tail.u4(first + at) == END && at + recordBytes(tail, first + at) <= length) {
        return file.length() - length + at;
      }
    }
    return -1;
  }

  private static int recordBytes(Window tail, int at) {
    return END_BYTES + tail.u2(at + 20);
  }
}
