package fleetwarm.codec.zip;

import java.io.IOException;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * The content of an entry of any size, in little memory. If it is compressed, each step backwards
 * inflates it from its start again.
 */
public final class Content implements Source, AutoCloseable {
  private static final int PIECE_BYTES = 16 << 10;

  private final Source packed;
  private final long length;
  private final Window input;
  private final @Nullable Inflater inflater;

  /** Of the entry that a cursor is at. */
  public Content(Entries entry) throws IOException {
    packed = entry.packed();
    length = entry.isStored() ? packed.length() : entry.size();
    input = new Window(packed, 0);
    inflater = entry.isStored() ? null : new Inflater(/* nowrap= */ true);
  }

  @Override
  public long length() {
    return length;
  }

  @Override
  public void read(long from, byte[] into, int count) throws IOException {
    if (inflater == null) {
      packed.read(from, into, count);
      return;
    }
    if (from < inflater.getBytesWritten()) {
      inflater.reset();
    }
    long gap = from - inflater.getBytesWritten();
    byte[] skipped = new byte[(int) Math.min(gap, PIECE_BYTES)];
    for (; gap > 0; gap -= skipped.length) {
      inflate(inflater, skipped, (int) Math.min(gap, skipped.length));
    }
    inflate(inflater, into, count);
  }

  private void inflate(Inflater from, byte[] into, int count) throws IOException {
    try {
      for (int done = 0; done < count; ) {
        int more = from.inflate(into, done, count - done);
        done += more;
        if (more == 0) {
          int piece = (int) Math.min(PIECE_BYTES, packed.length() - from.getBytesRead());
          if (piece == 0 || from.finished() || !from.needsInput()) {
            throw new ZipException("an entry ends early");
          }
          int at = input.slideTo(from.getBytesRead(), piece);
          from.setInput(input.bytes, at, piece);
        }
      }
    } catch (DataFormatException e) {
      throw new ZipException("an entry is damaged");
    }
  }

  @Override
  public void close() {
    if (inflater != null) {
      inflater.end();
    }
  }
}
