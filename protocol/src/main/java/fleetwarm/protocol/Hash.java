package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A SHA-256 digest: the name of an entry or a chunk, or the fingerprint of a build. */
public final class Hash implements Comparable<Hash> {
  public static final int BYTES = 32;

  private static final byte[] NO_PREFIX = {};

  // Not an array: a node looks up every part of every entry, and that would be a cache miss more.
  private final long word0;
  private final long word1;
  private final long word2;
  private final long word3;

  private Hash(byte[] digest) {
    ByteBuffer words = ByteBuffer.wrap(digest);
    word0 = words.getLong();
    word1 = words.getLong();
    word2 = words.getLong();
    word3 = words.getLong();
  }

  /** Hashes {@code content}. */
  public static Hash of(byte[] content) {
    return new Hash(Crypto.current().sha256(NO_PREFIX, content, 0, content.length));
  }

  /** Hashes a short head, and then what remains of a buffer on the heap. */
  public static Hash of(byte[] head, ByteBuffer rest) {
    int at = rest.arrayOffset() + rest.position();
    return new Hash(Crypto.current().sha256(head, rest.array(), at, rest.remaining()));
  }

  /** Hashes content that is too large to be held whole. */
  public static Hash ofPieces(Iterator<byte[]> pieces) {
    return new Hash(Crypto.current().sha256(pieces));
  }

  /** Takes 32 bytes that are a digest already. */
  public static Hash wrap(byte[] digest) {
    if (digest.length != BYTES) {
      throw new IllegalArgumentException("a hash has 32 bytes (64 hex digits)");
    }
    return new Hash(digest);
  }

  /** Reads what {@link #toString} gives, or throws {@link IllegalArgumentException}. */
  public static Hash parse(String hex) {
    return wrap(HexFormat.of().parseHex(hex));
  }

  public static Hash read(ByteReader in) {
    return new Hash(in.raw(BYTES));
  }

  public void write(ByteWriter out) {
    out.raw(bytes());
  }

  public byte[] bytes() {
    return ByteBuffer.allocate(BYTES)
        .putLong(word0)
        .putLong(word1)
        .putLong(word2)
        .putLong(word3)
        .array();
  }

  /** The first eight bytes, for where a short name will do. */
  public long prefix() {
    return word0;
  }

  @Override
  public int compareTo(Hash other) {
    return word0 != other.word0
        ? Long.compareUnsigned(word0, other.word0)
        : Arrays.compareUnsigned(bytes(), other.bytes());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Hash hash
        && word0 == hash.word0
        && word1 == hash.word1
        && word2 == hash.word2
        && word3 == hash.word3;
  }

  @Override
  public int hashCode() {
    return (int) word0;
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes());
  }
}
