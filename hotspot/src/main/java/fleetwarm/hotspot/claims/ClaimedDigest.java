package fleetwarm.hotspot.claims;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Hash;
import org.jspecify.annotations.Nullable;

/**
 * The SHA-256 of a shape, a method or a text. Entries of older releases have a 64-bit number in its
 * place, which can still be shown, but matches nothing.
 */
final class ClaimedDigest {
  /** Stands where the number did, and says that a hash follows. */
  private static final long WIDE = 0;

  private final long number;
  private final @Nullable Hash hash;

  private ClaimedDigest(long number, @Nullable Hash hash) {
    this.number = number;
    this.hash = hash;
  }

  ClaimedDigest(Hash hash) {
    this(WIDE, hash);
  }

  static ClaimedDigest read(ByteReader in) {
    long number = in.unsigned();
    return new ClaimedDigest(number, number == WIDE ? Hash.read(in) : null);
  }

  void writeTo(ByteWriter out) {
    out.unsigned(number);
    if (hash != null) {
      hash.write(out);
    }
  }

  boolean is(Hash found) {
    return found.equals(hash);
  }

  @Override
  public String toString() {
    return Long.toHexString(hash == null ? number : hash.prefix());
  }
}
