package fleetwarm.codec.zip;

import java.io.IOException;
import java.util.zip.ZipException;

/** Bytes that can be read at any position. */
public interface Source {
  /** No class file comes near this size. One that claims to is damaged. */
  int MOST_BYTES = 64 << 20;

  long length();

  /** Fills the start of an array from a range that lies within the length. */
  void read(long from, byte[] into, int count) throws IOException;

  /** A copy of a range, which may come from a damaged file. */
  default byte[] read(long from, long count) throws IOException {
    checkRange(from, count);
    if (count > MOST_BYTES) {
      throw new ZipException("a part of it is larger than 64 MiB");
    }
    byte[] bytes = new byte[(int) count];
    read(from, bytes, bytes.length);
    return bytes;
  }

  /** A view of a range. */
  default Source part(long start, long length) throws ZipException {
    checkRange(start, length);
    Source whole = this;
    return new Source() {
      @Override
      public long length() {
        return length;
      }

      @Override
      public void read(long from, byte[] into, int count) throws IOException {
        whole.read(start + from, into, count);
      }
    };
  }

  default void checkRange(long from, long count) throws ZipException {
    if (from < 0 || count < 0 || from > length() - count) {
      throw new ZipException("the jar is cut short, or its directory is damaged");
    }
  }
}
