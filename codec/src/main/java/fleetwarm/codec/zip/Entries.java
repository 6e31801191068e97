package fleetwarm.codec.zip;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** A cursor over an archive's directory, of which it holds one piece at a time. */
public final class Entries implements AutoCloseable {
  private static final long SIGNATURE = 0x02014b50;
  static final int HEADER_BYTES = 46;
  private static final int LOCAL_HEADER_BYTES = 30;
  private static final int WIDE_FIELD = 1;
  private static final long SEE_WIDE_FIELD = 0xFFFFFFFFL;
  private static final int STORED = 0;
  private static final int DEFLATED = 8;

  // In the order of the field that holds them if they need more than 32 bits.
  private static final int SIZE = 0;
  private static final int PACKED_SIZE = 1;
  private static final int OFFSET = 2;

  private final Zip zip;
  private final Window directory;
  private final Window data;
  private final long[] numbers = new long[3];
  private @Nullable Inflater inflater;
  private long place;
  private long next;
  private String name = "";
  private int method;
  private long checksum;

  Entries(Zip zip, int aheadBytes) {
    this.zip = zip;
    directory = new Window(zip.directory(), aheadBytes);
    data = new Window(zip.file, aheadBytes);
  }

  /** Goes to the next entry, if there is one. */
  public boolean advance() throws IOException {
    if (next == zip.directory().length()) {
      return false;
    }
    moveTo(next);
    return true;
  }

  /** Goes to the entry that had this {@link #place}. */
  public void moveTo(long to) throws IOException {
    int at = directory.slideTo(to, HEADER_BYTES);
    if (directory.u4(at) != SIGNATURE) {
      throw new ZipException("the jar's directory is damaged");
    }
    int nameBytes = directory.u2(at + 28);
    int fieldBytes = directory.u2(at + 30);
    place = to;
    next = to + HEADER_BYTES + nameBytes + fieldBytes + directory.u2(at + 32);
    method = directory.u2(at + 10);
    checksum = directory.u4(at + 16);
    numbers[PACKED_SIZE] = directory.u4(at + 20);
    numbers[SIZE] = directory.u4(at + 24);
    numbers[OFFSET] = directory.u4(at + 42);
    at = directory.slideTo(to + HEADER_BYTES, nameBytes + fieldBytes);
    name = new String(directory.bytes, at, nameBytes, UTF_8);
    widen(at + nameBytes, at + nameBytes + fieldBytes);
  }

  private void widen(int fields, int end) {
    for (int at = fields; at + 4 <= end; at += 4 + directory.u2(at + 2)) {
      if (directory.u2(at) == WIDE_FIELD) {
        for (int i = 0, value = at + 4; i < numbers.length && value + Long.BYTES <= end; i++) {
          if (numbers[i] == SEE_WIDE_FIELD) {
            numbers[i] = directory.u8(value);
            value += Long.BYTES;
          }
        }
      }
    }
  }

  /** Where the directory lists the entry. It fits into an int. */
  public long place() {
    return place;
  }

  public String name() {
    return name;
  }

  public long size() {
    return numbers[SIZE];
  }

  public long packedSize() {
    return numbers[PACKED_SIZE];
  }

  public boolean isStored() {
    return method == STORED;
  }

  /** The entry as it lies in the archive. */
  public Source packed() throws IOException {
    return zip.file.part(dataStart(), packedSize());
  }

  /** The same in memory, until the cursor is used again. */
  public ByteBuffer readPacked() throws IOException {
    int at = slideToData();
    return ByteBuffer.wrap(data.bytes, at, (int) packedSize());
  }

  /** The content. It is checked against its CRC, so what is being overwritten is refused. */
  public byte[] read() throws IOException {
    int at = slideToData();
    byte[] bytes = new byte[(int) size()];
    if (method == STORED) {
      System.arraycopy(data.bytes, at, bytes, 0, (int) Math.min(size(), packedSize()));
    } else if (method == DEFLATED) {
      inflate(at, bytes);
    } else {
      throw new ZipException(name + " is packed by method " + method + ", which jars do not use");
    }
    CRC32 found = new CRC32();
    found.update(bytes, 0, bytes.length);
    if (found.getValue() != checksum) {
      throw new ZipException(name + " is damaged");
    }
    return bytes;
  }

  private void inflate(int at, byte[] bytes) throws ZipException {
    if (inflater == null) {
      inflater = new Inflater(/* nowrap= */ true);
    }
    inflater.reset();
    inflater.setInput(data.bytes, at, (int) packedSize());
    try {
      inflater.inflate(bytes); // Too few bytes fail the CRC.
    } catch (DataFormatException e) {
      throw new ZipException(name + " is damaged");
    }
  }

  private int slideToData() throws IOException {
    if ((size() | packedSize()) < 0 || Math.max(size(), packedSize()) > Source.MOST_BYTES) {
      throw new ZipException(name + " is larger than 64 MiB");
    }
    return data.slideTo(dataStart(), (int) packedSize());
  }

  private long dataStart() throws IOException {
    long header = zip.start + numbers[OFFSET];
    int at = data.slideTo(header, LOCAL_HEADER_BYTES);
    return header + LOCAL_HEADER_BYTES + data.u2(at + 26) + data.u2(at + 28);
  }

  @Override
  public void close() {
    if (inflater != null) {
      inflater.end();
    }
  }
}
