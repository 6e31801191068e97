package fleetwarm.node.disk;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.StreamCorruptedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Checks the records of which RocksDB makes its logs and manifests, as its Java library cannot.
 * Each has a checksum, a length, a type and its bytes, and lies within one block.
 */
final class Records {
  static final int BLOCK_BYTES = 32 << 10;
  private static final int HEADER_BYTES = 7;
  private static final int CHECKSUM_ROTATION = 15;
  private static final int CHECKSUM_OFFSET = 0xA282EAD8;

  private Records() {}

  /**
   * Returns where the last record starts, or the padding before it. Throws {@link
   * StreamCorruptedException} or {@link EOFException} unless whole records fill the file from
   * {@code start} to {@code end}.
   */
  static long check(Path file, long start, long end) throws IOException {
    try (DataInputStream in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      in.skipNBytes(start);
      byte[] body = new byte[BLOCK_BYTES];
      long last = start;
      for (long at = start; at < end; ) {
        last = at;
        long restOfBlock = BLOCK_BYTES - at % BLOCK_BYTES;
        if (restOfBlock < HEADER_BYTES) {
          in.skipNBytes(restOfBlock);
          at += restOfBlock;
        }
        int checksum = Integer.reverseBytes(in.readInt());
        int length = Character.reverseBytes(in.readChar());
        int read = in.readNBytes(body, 0, Math.min(1 + length, BLOCK_BYTES));
        if (read != 1 + length || checksum != checksumOf(body, read)) {
          throw new StreamCorruptedException(file + " is damaged at byte " + at);
        }
        at += HEADER_BYTES + length;
      }
      return last;
    }
  }

  private static int checksumOf(byte[] bytes, int length) {
    return Integer.rotateRight(crc(bytes, length), CHECKSUM_ROTATION) + CHECKSUM_OFFSET;
  }

  /** The plain CRC-32C of the first bytes. */
  static int crc(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
