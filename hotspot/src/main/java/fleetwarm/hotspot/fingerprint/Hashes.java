package fleetwarm.hotspot.fingerprint;

import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.zip.Source;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;

/** The SHA-256 of a file, alone and in its place. */
final class Hashes {
  static final int PIECE_BYTES = 32 << 10;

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
    ByteWriter out = new ByteWriter().u8(0).string(place);
    content.write(out);
    return Hash.of(out.toByteArray());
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
