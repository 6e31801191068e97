package fleetwarm.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * XAES-256-GCM under one key: AES-256-GCM with a nonce of 24 bytes, whose first half selects a
 * derived key. Plain GCM's 12 bytes allow only 2^32 random nonces under a key, which thousands of
 * instances that poll every second would use up in days. Any thread may call it.
 */
final class Xaes {
  static final int NONCE_BYTES = 2 * Crypto.NONCE_BYTES;

  private static final int BLOCK = Crypto.BLOCK_BYTES;
  private static final int HALF_NONCE = Crypto.NONCE_BYTES;

  /** Keeps a digest from saying anything about the content to whoever lacks the key. */
  final byte[] digestPrefix;

  private final Crypto.Aes blockCipher;
  private final byte[] cmacSubkey = new byte[BLOCK];

  Xaes(byte[] key) {
    blockCipher = Crypto.current().aes(key);
    digestPrefix = encryptBlockOf('D');
    byte[] zeros = blockCipher.encryptBlocks(new byte[BLOCK]);
    for (int i = 0; i < BLOCK; i++) {
      int carry = i + 1 < BLOCK ? (zeros[i + 1] & 0xFF) >>> 7 : (zeros[0] >> 7) & 0x87;
      cmacSubkey[i] = (byte) (zeros[i] << 1 ^ carry);
    }
  }

  /** Four bytes that tell this key from others and reveal nothing of it. */
  int id() {
    return ByteBuffer.wrap(encryptBlockOf('I')).getInt(Integer.BYTES);
  }

  private byte[] encryptBlockOf(char letter) {
    byte[] block = new byte[BLOCK];
    Arrays.fill(block, (byte) letter);
    return blockCipher.encryptBlocks(block);
  }

  /**
   * The cipher for the nonce that stands at {@code offset}. Its key comes from NIST's counter-mode
   * derivation with CMAC, for messages of exactly one block.
   */
  Crypto.Aes cipher(byte[] nonce, int offset) {
    byte[] blocks = new byte[2 * BLOCK];
    for (int half = 0; half < 2; half++) {
      blocks[half * BLOCK + 1] = (byte) (half + 1);
      blocks[half * BLOCK + 2] = 'X';
      System.arraycopy(nonce, offset, blocks, half * BLOCK + 4, HALF_NONCE);
    }
    for (int i = 0; i < blocks.length; i++) {
      blocks[i] ^= cmacSubkey[i % BLOCK];
    }
    return Crypto.current().aes(blockCipher.encryptBlocks(blocks));
  }

  /** The half of the nonce at {@code offset} that its {@link #cipher} takes. */
  static byte[] gcmNonce(byte[] nonce, int offset) {
    return Arrays.copyOfRange(nonce, offset + HALF_NONCE, offset + NONCE_BYTES);
  }
}
