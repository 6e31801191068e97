package fleetwarm.protocol;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * XAES-256-GCM under one key: AES-256-GCM with a nonce of 24 bytes, whose first half selects a
 * derived key. Plain GCM's 12 bytes allow only 2^32 random nonces under a key, which thousands of
 * instances that poll every second would use up in days. Any thread may call it.
 */
final class Xaes {
  static final int NONCE_BYTES = 24;
  static final int TAG_BYTES = 16;

  private static final int BLOCK = 16;
  private static final int HALF_NONCE = NONCE_BYTES / 2;
  private static final ThreadLocal<Cipher> GCM = new ThreadLocal<>();

  /** The JIT compiles the cipher after so many calls and not after so many bytes. */
  private static final int PIECE_BYTES = 256;

  /** GCM keeps its first counter for the tag. */
  private static final byte FIRST_COUNTER = 2;

  /** Keeps a digest from saying anything about the content to whoever lacks the key. */
  final byte[] digestPrefix;

  private final Cipher blockCipher;
  private final byte[] cmacSubkey = new byte[BLOCK];

  Xaes(byte[] key) throws GeneralSecurityException {
    blockCipher = blockCipher();
    blockCipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"));
    digestPrefix = encryptBlockOf('D');
    byte[] zeros = encryptBlocks(new byte[BLOCK]);
    for (int i = 0; i < BLOCK; i++) {
      int carry = i + 1 < BLOCK ? (zeros[i + 1] & 0xFF) >>> 7 : (zeros[0] >> 7) & 0x87;
      cmacSubkey[i] = (byte) (zeros[i] << 1 ^ carry);
    }
  }

  /** Four bytes that tell this key from others and reveal nothing of it. */
  int id() throws GeneralSecurityException {
    return ByteBuffer.wrap(encryptBlockOf('I')).getInt(Integer.BYTES);
  }

  private byte[] encryptBlockOf(char letter) throws GeneralSecurityException {
    byte[] block = new byte[BLOCK];
    Arrays.fill(block, (byte) letter);
    return encryptBlocks(block);
  }

  /** Decrypts what follows the nonce at {@code offset}. The caller must authenticate the result. */
  byte[] decryptUnchecked(byte[] frame, int offset, int length) throws GeneralSecurityException {
    byte[] counter = new byte[BLOCK];
    System.arraycopy(frame, offset + HALF_NONCE, counter, 0, HALF_NONCE);
    counter[BLOCK - 1] = FIRST_COUNTER;
    Cipher ctr = Cipher.getInstance("AES/CTR/NoPadding");
    ctr.init(
        Cipher.DECRYPT_MODE,
        new SecretKeySpec(derive(frame, offset), "AES"),
        new IvParameterSpec(counter));
    byte[] plain = new byte[length];
    for (int at = 0; at < length; at += PIECE_BYTES) {
      ctr.update(frame, offset + NONCE_BYTES + at, Math.min(PIECE_BYTES, length - at), plain, at);
    }
    return plain;
  }

  /** Drops this thread's cipher, which remembers the last nonce that it sealed with. */
  static void forgetNonce() {
    GCM.remove();
  }

  /** This thread's cipher, set up for the nonce that stands at {@code offset}. */
  Cipher cipher(int mode, byte[] nonce, int offset) throws GeneralSecurityException {
    Cipher gcm = GCM.get();
    if (gcm == null) {
      gcm = Cipher.getInstance("AES/GCM/NoPadding");
      GCM.set(gcm);
    }
    gcm.init(
        mode,
        new SecretKeySpec(derive(nonce, offset), "AES"),
        new GCMParameterSpec(8 * TAG_BYTES, nonce, offset + HALF_NONCE, HALF_NONCE));
    return gcm;
  }

  /** NIST's counter-mode derivation with CMAC, for messages of exactly one block. */
  private byte[] derive(byte[] nonce, int offset) throws GeneralSecurityException {
    byte[] blocks = new byte[2 * BLOCK];
    for (int half = 0; half < 2; half++) {
      blocks[half * BLOCK + 1] = (byte) (half + 1);
      blocks[half * BLOCK + 2] = 'X';
      System.arraycopy(nonce, offset, blocks, half * BLOCK + 4, HALF_NONCE);
    }
    for (int i = 0; i < blocks.length; i++) {
      blocks[i] ^= cmacSubkey[i % BLOCK];
    }
    return encryptBlocks(blocks);
  }

  private synchronized byte[] encryptBlocks(byte[] blocks) throws GeneralSecurityException {
    return blockCipher.doFinal(blocks);
  }

  @SuppressWarnings("InsecureCryptoUsage") // CMAC is defined on the bare block cipher.
  private static Cipher blockCipher() throws GeneralSecurityException {
    return Cipher.getInstance("AES/ECB/NoPadding");
  }
}
