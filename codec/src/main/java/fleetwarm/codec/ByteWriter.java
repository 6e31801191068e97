package fleetwarm.codec;

import java.util.Arrays;

/** Appends values to a growing buffer, in the form that {@link ByteReader} reads. */
public final class ByteWriter {
  private byte[] buffer = new byte[64];
  private int size;

  /** Writes the low eight bits. */
  public ByteWriter u8(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  /** Writes an unsigned number in one to ten bytes; small ones are short. */
  public ByteWriter unsigned(long value) {
    reserve(10);
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      buffer[size++] = (byte) (rest | 0x80);
    }
    buffer[size++] = (byte) rest;
    return this;
  }

  /** Writes a signed number; those near zero are short. */
  public ByteWriter signed(long value) {
    return unsigned((value << 1) ^ (value >> 63));
  }

  /** Writes bytes with nothing in front. */
  public ByteWriter raw(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  public ByteWriter raw(byte[] bytes) {
    return raw(bytes, 0, bytes.length);
  }

  /** Writes bytes with their length in front. */
  public ByteWriter bytes(byte[] bytes) {
    return unsigned(bytes.length).raw(bytes);
  }

  /** Writes any text, with every character of it. */
  public ByteWriter string(String text) {
    return bytes(Text.encode(text));
  }

  public int size() {
    return size;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  private void reserve(int count) {
    if (count > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, size + count));
    }
  }
}
