package fleetwarm.codec;

import java.util.Arrays;
import java.util.zip.CRC32;

/**
 * Reads what {@link ByteWriter} wrote. Bad input throws {@link MalformedException}, and never makes
 * the reader allocate more than the input's size.
 */
public final class ByteReader {
  private final byte[] buffer;
  private final int end;
  private int position;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = offset;
    this.end = offset + length;
  }

  public int u8() {
    if (position == end) {
      throw new MalformedException("the bytes end too early");
    }
    return buffer[position++] & 0xFF;
  }

  public long unsigned() {
    return position < end && buffer[position] >= 0 ? buffer[position++] : longUnsigned();
  }

  private long longUnsigned() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = u8();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedException("a number is longer than ten bytes");
  }

  /** Reads an unsigned number that must fit a long without turning negative, as a count must. */
  public long natural() {
    long value = unsigned();
    if (value < 0) {
      throw new MalformedException("a number is past 63 bits");
    }
    return value;
  }

  public long signed() {
    long folded = unsigned();
    return (folded >>> 1) ^ -(folded & 1);
  }

  /** Reads an unsigned number that must be below {@code limit}. */
  public int below(int limit) {
    long value = unsigned();
    if (value < 0 || value >= limit) {
      throw new MalformedException("the number " + value + " is not below " + limit);
    }
    return (int) value;
  }

  /** Reads the number of items that follow, each of which takes at least one byte. */
  public int count() {
    return available(unsigned());
  }

  public byte[] raw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(buffer, start, start + length);
  }

  public byte[] bytes() {
    return raw(count());
  }

  /** Does what {@link #bytes} does, but returns {@code usual} itself if they equal it. */
  public byte[] bytesLike(byte[] usual) {
    int length = count();
    int start = skip(length);
    return Arrays.equals(buffer, start, position, usual, 0, usual.length)
        ? usual
        : Arrays.copyOfRange(buffer, start, position);
  }

  public String string() {
    int length = count();
    return Text.decode(buffer, skip(length), length);
  }

  /** Steps over bytes, and returns the index in the buffer at which they start. */
  public int skip(int length) {
    int start = position;
    position += available(length);
    return start;
  }

  /** The array that {@link #skip} indexes. The caller must not change it. */
  public byte[] buffer() {
    return buffer;
  }

  /** A hash of what is left, by a routine that is fast even in the interpreter. */
  public int hashOfRest() {
    CRC32 crc = new CRC32();
    crc.update(buffer, position, remaining());
    return (int) crc.getValue();
  }

  public boolean hasSameRest(ByteReader other) {
    return Arrays.equals(buffer, position, end, other.buffer, other.position, other.end);
  }

  public int remaining() {
    return end - position;
  }

  public void expectEnd() {
    if (position != end) {
      throw new MalformedException(remaining() + " bytes are left over");
    }
  }

  private int available(long length) {
    if (length < 0 || length > remaining()) {
      throw new MalformedException(length + " items cannot fit in " + remaining() + " bytes");
    }
    return (int) length;
  }
}
