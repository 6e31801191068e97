package fleetwarm.hotspot.fingerprint;

import java.io.IOException;

/** A stretch of a file, read as little-endian numbers. A ByteBuffer is slow in the interpreter. */
record Bytes(byte[] array) {
  static Bytes read(CodeFile file, long start, long length) throws IOException {
    return new Bytes(file.read(start, Math.toIntExact(length)));
  }

  int length() {
    return array.length;
  }

  int u2(int at) {
    return (array[at] & 0xFF) | (array[at + 1] & 0xFF) << 8;
  }

  long u4(int at) {
    return u2(at) | (long) u2(at + 2) << 16;
  }

  long u8(int at) {
    return u4(at) | u4(at + 4) << 32;
  }
}
