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
    word0 = wordAt(digest, 0);
    word1 = wordAt(digest, Long.BYTES);
    word2 = wordAt(digest, 2 * Long.BYTES);
    word3 = wordAt(digest, 3 * Long.BYTES);
  }

  /** Big-endian. A {@link ByteBuffer} would be slow in a start, which makes 60,000 hashes. */
  private static long wordAt(byte[] digest, int start) {
    long word = 0;
    for (int at = start; at < start + Long.BYTES; at++) {
      word = word << Byte.SIZE | (digest[at] & 0xFF);
    }
    return word;
  }

  /** Hashes {@code content}. */
  public static Hash of(byte[] content) {
    return of(content, content.length);
  }

  /** Hashes the first so many bytes. */
  public static Hash of(byte[] content, int length) {
    return new Hash(Crypto.current().sha256(NO_PREFIX, content, 0, length));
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
    long[] words = {word0, word1, word2, word3};
    byte[] bytes = new byte[BYTES];
    for (int at = 0; at < BYTES; at++) {
      bytes[at] = (byte) (words[at / Long.BYTES] >>> (Byte.SIZE * (~at & (Long.BYTES - 1))));
    }
    return bytes;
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
