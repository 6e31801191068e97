package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A SHA-256 digest: the name of an entry or a chunk, or the fingerprint of a build. */
public final class Hash implements Comparable<Hash> {
  public static final int BYTES = 32;

  private final byte[] digest;

  private Hash(byte[] digest) {
    this.digest = digest;
  }

  /** Hashes {@code content}. */
  public static Hash of(byte[] content) {
    try {
      return new Hash(MessageDigest.getInstance("SHA-256").digest(content));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
  }

  /** Takes 32 bytes that are a digest already. */
  public static Hash wrap(byte[] digest) {
    if (digest.length != BYTES) {
      throw new IllegalArgumentException("a hash has 32 bytes (64 hex digits)");
    }
    return new Hash(digest.clone());
  }

  /** Reads what {@link #toString} gives, or throws {@link IllegalArgumentException}. */
  public static Hash parse(String hex) {
    return wrap(HexFormat.of().parseHex(hex));
  }

  public static Hash read(ByteReader in) {
    return new Hash(in.raw(BYTES));
  }

  public void write(ByteWriter out) {
    out.raw(digest);
  }

  public byte[] bytes() {
    return digest.clone();
  }

  /** The first eight bytes, for where a short name will do. */
  public long prefix() {
    return Fields.longAt(digest, 0);
  }

  @Override
  public int compareTo(Hash other) {
    return Arrays.compareUnsigned(digest, other.digest);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Hash hash && Arrays.equals(digest, hash.digest);
  }

  @Override
  public int hashCode() {
    return (int) prefix();
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(digest);
  }
}
