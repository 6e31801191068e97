package fleetwarm.hotspot.wire;

import static fleetwarm.hotspot.machine.Raw.UNSAFE;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.protocol.Crypto;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Iterator;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.jspecify.annotations.Nullable;

/** Cryptography with no provider: the VM's stubs, parts of the JDK, and the kernel's randomness. */
final class StubCrypto extends Crypto {
  /** Bytes go through native memory in pieces that stay in the processor's cache. */
  static final int PIECE_BYTES = 32 << 10;

  private static final int SHA_BLOCK = 64;
  private static final int[] SHA_START = {
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19
  };
  private static final int SHA_BYTES = SHA_START.length * Integer.BYTES;

  private static final byte[] SHA_PADDING = Arrays.copyOf(new byte[] {(byte) 0x80}, SHA_BLOCK);

  private final CryptoStubs stubs = new CryptoStubs();
  private final KeySchedule schedule = new KeySchedule();

  /** A caller of this does not load the class merely by being verified. */
  static Crypto create() {
    return new StubCrypto();
  }

  /** The prefix must be shorter than a piece. */
  @Override
  public byte[] sha256(byte[] prefix, byte[] bytes, int at, int length) {
    if (!stubs.hasSha256()) {
      return Engines.sha256(prefix, bytes, at, length);
    }
    int room = Math.min(PIECE_BYTES, prefix.length + length);
    long state = UNSAFE.allocateMemory(SHA_BYTES + room + 4L * SHA_BLOCK);
    try {
      long data = state + SHA_BYTES;
      start(state);
      Raw.write(data, prefix, 0, prefix.length);
      int filled = prefix.length;
      int done = 0;
      while (length - done >= PIECE_BYTES - filled) {
        Raw.write(data + filled, bytes, at + done, PIECE_BYTES - filled);
        stubs.sha256(state, data, PIECE_BYTES);
        done += PIECE_BYTES - filled;
        filled = 0;
      }
      Raw.write(data + filled, bytes, at + done, length - done);
      stubs.sha256(state, data, pad(data, filled + length - done, (long) prefix.length + length));
      return digestAt(state);
    } finally {
      UNSAFE.freeMemory(state);
    }
  }

  @Override
  public byte[] sha256(Iterator<byte[]> pieces) {
    if (!stubs.hasSha256()) {
      return Engines.sha256(pieces);
    }
    long state = UNSAFE.allocateMemory(SHA_BYTES + PIECE_BYTES + 4L * SHA_BLOCK);
    try {
      long data = state + SHA_BYTES;
      start(state);
      long total = 0;
      int filled = 0;
      while (pieces.hasNext()) {
        byte[] piece = pieces.next();
        total += piece.length;
        for (int done = 0; done < piece.length; ) {
          int count = Math.min(piece.length - done, PIECE_BYTES - filled);
          Raw.write(data + filled, piece, done, count);
          done += count;
          filled += count;
          if (filled == PIECE_BYTES) {
            stubs.sha256(state, data, PIECE_BYTES);
            filled = 0;
          }
        }
      }
      stubs.sha256(state, data, pad(data, filled, total));
      return digestAt(state);
    } finally {
      UNSAFE.freeMemory(state);
    }
  }

  private static void start(long state) {
    for (int i = 0; i < SHA_START.length; i++) {
      UNSAFE.putInt(state + (long) i * Integer.BYTES, SHA_START[i]);
    }
  }

  /** Appends a set bit, zeros and the message's length in bits, and returns the new size. */
  private static int pad(long data, int size, long messageBytes) {
    int padded = (size + Long.BYTES + SHA_BLOCK) & -SHA_BLOCK;
    Raw.write(data + size, SHA_PADDING, 0, padded - size - Long.BYTES);
    UNSAFE.putLong(data + padded - Long.BYTES, Long.reverseBytes(messageBytes * Byte.SIZE));
    return padded;
  }

  private static byte[] digestAt(long state) {
    for (long word = state; word < state + SHA_BYTES; word += Integer.BYTES) {
      UNSAFE.putInt(word, Integer.reverseBytes(Raw.i4(word)));
    }
    byte[] digest = new byte[SHA_BYTES];
    Raw.read(state, digest, 0, SHA_BYTES);
    return digest;
  }

  @Override
  public byte[] random(int length) {
    long buffer = UNSAFE.allocateMemory(length);
    try {
      for (long filled = 0; filled < length; ) {
        long count = Linux.call(Linux.GETRANDOM, buffer + filled, length - filled, 0);
        filled += count == -Linux.EINTR ? 0 : Linux.check(count);
      }
      byte[] bytes = new byte[length];
      Raw.read(buffer, bytes, 0, length);
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException("the kernel gives no random bytes", e);
    } finally {
      UNSAFE.freeMemory(buffer);
    }
  }

  @Override
  public Aes aes(byte[] key) {
    return stubs.hasAes() ? new StubAes(stubs, schedule.expand(key)) : Engines.aes(key);
  }

  /** The JDK's would start two dozen of its classes on our thread, where transformers see them. */
  @Override
  public byte @Nullable [] x25519(byte[] scalar, byte[] point) {
    byte[] product = new byte[X25519.POINT_SIZE];
    return X25519.calculateAgreement(scalar, 0, point, 0, product, 0) ? product : null;
  }
}
