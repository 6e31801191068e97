package fleetwarm.protocol;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The cryptography that this package is built on. It comes from the JDK's providers, unless the
 * process has {@link #use put in} another source. Any thread may call it.
 */
public abstract class Crypto {
  public static final int BLOCK_BYTES = 16;
  public static final int NONCE_BYTES = 12;
  public static final int TAG_BYTES = 16;

  /** GCM keeps the counter before this one for the tag. */
  public static final int FIRST_COUNTER = 2;

  private static volatile @Nullable Crypto current;

  /** AES-256 under one key. Any thread may call it. */
  public interface Aes {
    /** Encrypts each block by itself. */
    byte[] encryptBlocks(byte[] blocks);

    /** Writes GCM's ciphertext and tag to {@code frame}, from {@code at} to its end. */
    void seal(byte[] nonce, byte[] context, byte[] plain, byte[] frame, int at);

    /** The reverse of {@link #seal}. Returns null if the tag is wrong. */
    byte @Nullable [] open(byte[] nonce, byte[] context, byte[] frame, int at);

    /** Decrypts GCM's ciphertext in place. The caller must authenticate the result. */
    void decryptUnchecked(byte[] nonce, byte[] frame, int at, int length);
  }

  /** For an agent, which must leave the providers to the service that it runs in. */
  public static void use(Crypto source) {
    current = source;
  }

  static Crypto current() {
    Crypto source = current;
    if (source == null) {
      source = ProviderCrypto.create();
      current = source;
    }
    return source;
  }

  /** The digest of {@code prefix} followed by a range of {@code bytes}. */
  public abstract byte[] sha256(byte[] prefix, byte[] bytes, int at, int length);

  /** The digest of all pieces, one after the other. */
  public abstract byte[] sha256(Iterator<byte[]> pieces);

  /** Bytes that are fit to be a key. */
  public abstract byte[] random(int length);

  public abstract Aes aes(byte[] key);

  /** The function of RFC 7748. Returns null if the point is of small order. */
  public abstract byte @Nullable [] x25519(byte[] scalar, byte[] point);

  /** The block that GCM encrypts for a nonce and a small count. */
  public static byte[] counter(byte[] nonce, int count) {
    byte[] counter = new byte[BLOCK_BYTES];
    System.arraycopy(nonce, 0, counter, 0, NONCE_BYTES);
    counter[BLOCK_BYTES - 1] = (byte) count;
    return counter;
  }

  /** Compares in a time that does not depend on the content. */
  public static boolean isEqual(byte[] expected, byte[] bytes, int at) {
    int difference = 0;
    for (int i = 0; i < expected.length; i++) {
      difference |= expected[i] ^ bytes[at + i];
    }
    return difference == 0;
  }
}
