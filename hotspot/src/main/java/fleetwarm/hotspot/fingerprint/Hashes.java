package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.codec.zip.Source;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Iterator;

/** The SHA-256 of a file, alone and in its place. */
final class Hashes {
  static final int PIECE_BYTES = 32 << 10;
  private static final int MOST_NAME_BYTES = 254;

  private Hashes() {}

  static Hash of(File file) throws IOException {
    try (CodeFile in = new CodeFile(file)) {
      return of(in);
    }
  }

  static Hash of(Source content) throws IOException {
    try {
      return Hash.ofPieces(new Pieces(content));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** The place is a path below a root, or within an archive. */
  static Hash placed(String place, Hash content) {
    return placed(0, place, ByteBuffer.wrap(content.bytes()));
  }

  /** The same for bytes that stand for the content. The form, which is not 0, tells how. */
  static Hash placed(int form, String place, ByteBuffer bytes) {
    // ByteWriter would look at each letter, which is slow in a cold JVM.
    byte[] name = place.getBytes(UTF_8);
    boolean isLong = name.length > MOST_NAME_BYTES;
    name = isLong ? Hash.of(name).bytes() : name;
    byte[] head = new byte[2 + name.length];
    head[0] = (byte) form;
    head[1] = (byte) (isLong ? MOST_NAME_BYTES + 1 : name.length);
    System.arraycopy(name, 0, head, 2, name.length);
    return Hash.of(head, bytes);
  }

  /** Each piece is overwritten by the next. */
  private static final class Pieces implements Iterator<byte[]> {
    private final Source source;
    private byte[] piece = {};
    private long done;

    Pieces(Source source) {
      this.source = source;
    }

    @Override
    public boolean hasNext() {
      return done < source.length();
    }

    @Override
    public byte[] next() {
      int count = (int) Math.min(PIECE_BYTES, source.length() - done);
      piece = count == piece.length ? piece : new byte[count];
      try {
        source.read(done, piece, count);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      done += count;
      return piece;
    }
  }
}
