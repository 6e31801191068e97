package fleetwarm.hotspot.fingerprint;

import fleetwarm.codec.zip.Source;
import fleetwarm.hotspot.machine.Raw;
import java.io.IOException;

/** Keeps a source's bytes off the heap, so that the source is read only forwards. */
final class NativeCopy implements Source, AutoCloseable {
  private final Source source;
  private final long start;
  private final byte[] piece = new byte[Hashes.PIECE_BYTES];
  private long copied;

  NativeCopy(Source source) {
    this.source = source;
    start = Raw.UNSAFE.allocateMemory(source.length());
  }

  @Override
  public long length() {
    return source.length();
  }

  @Override
  public void read(long from, byte[] into, int count) throws IOException {
    checkRange(from, count);
    while (copied < from + count) {
      int more = (int) Math.min(piece.length, length() - copied);
      source.read(copied, piece, more);
      Raw.write(start + copied, piece, 0, more);
      copied += more;
    }
    Raw.read(start + from, into, 0, count);
  }

  @Override
  public void close() {
    Raw.UNSAFE.freeMemory(start);
  }
}
