package fleetwarm.node.serve;

import java.nio.channels.FileChannel;
import java.util.List;
import java.util.stream.Stream;

/**
 * Sealed segments that follow each other in a chain.
 *
 * @param release must be run once; the files stay open until then
 */
public record Stretch(List<byte[]> nonces, List<Piece> pieces, Runnable release) {
  /** Some of them that lie end to end in one file. */
  public record Piece(FileChannel file, long offset, long length) {}

  public long length() {
    return pieces.stream().mapToLong(Piece::length).sum();
  }

  Stretch followedBy(Stretch next) {
    return new Stretch(
            Stream.concat(nonces.stream(), next.nonces.stream()).toList(),
            Stream.concat(pieces.stream(), next.pieces.stream()).toList(),
            release)
        .onRelease(next.release);
  }

  /** The same segments, whose release also runs the action. */
  Stretch onRelease(Runnable action) {
    return new Stretch(
        nonces,
        pieces,
        () -> {
          action.run();
          release.run();
        });
  }
}
