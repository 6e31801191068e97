package fleetwarm.hotspot.fingerprint;

import java.io.File;
import java.io.IOException;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/** A stretch of a file. Each read opens the file anew, so it does not stay open. */
public final class Region {
  private static final int MOST_BYTES = 64 << 20;

  private final File file;
  private final long start;
  public final long length;

  public Region(File file) {
    this(file, 0, file.length());
  }

  private Region(File file, long start, long length) {
    this.file = file;
    this.start = start;
    this.length = length;
  }

  public Region part(long from, long size) {
    return new Region(file, start + from, size);
  }

  public byte[] read(long from, long size) throws IOException {
    if (from < 0 || from + size > length) {
      throw new IOException(file + " refers to bytes that it lacks");
    }
    try (CodeFile in = new CodeFile(file)) {
      return in.read(start + from, checked(size));
    }
  }

  /** The CRC-32 of all of it. */
  public long checksum() throws IOException {
    try (CodeFile in = new CodeFile(file)) {
      return in.checksum(start, length);
    }
  }

  /** Reads deflated bytes, which are raw in a jar and have a header in the JDK's image. */
  public byte[] inflate(long from, long size, long inflatedSize, boolean raw) throws IOException {
    byte[] bytes = new byte[checked(inflatedSize)];
    try (Inflater inflater = new Inflater(raw)) {
      inflater.setInput(read(from, size));
      if (inflater.inflate(bytes) != bytes.length) {
        throw new IOException(file + " has an entry that ends early");
      }
      return bytes;
    } catch (DataFormatException e) {
      throw new IOException(file + " has a damaged entry", e);
    }
  }

  private int checked(long size) throws IOException {
    if (size < 0 || size > MOST_BYTES) {
      throw new IOException(file + " claims a part of " + size + " bytes");
    }
    return (int) size;
  }

  /** An unsigned little-endian number. */
  public static long number(byte[] bytes, int at, int size) {
    long value = 0;
    for (int i = size - 1; i >= 0; i--) {
      value = value << 8 | (bytes[at + i] & 0xff);
    }
    return value;
  }
}
