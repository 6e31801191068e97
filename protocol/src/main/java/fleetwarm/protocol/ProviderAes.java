package fleetwarm.protocol;

import java.security.GeneralSecurityException;
import java.security.InvalidAlgorithmParameterException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** AES from the JDK's security providers. */
final class ProviderAes implements Crypto.Aes {
  private static final ThreadLocal<Cipher> GCM = new ThreadLocal<>();

  /** The JIT compiles the cipher after so many calls and not after so many bytes. */
  private static final int PIECE_BYTES = 256;

  private static final int RUN_BYTES = 64 * PIECE_BYTES;

  private final SecretKeySpec key;
  private @Nullable Cipher blockCipher;

  ProviderAes(byte[] key) {
    this.key = new SecretKeySpec(key, "AES");
  }

  @Override
  @SuppressWarnings("InsecureCryptoUsage") // CMAC is defined on the bare block cipher.
  public synchronized byte[] encryptBlocks(byte[] blocks) {
    try {
      if (blockCipher == null) {
        Cipher made = Cipher.getInstance("AES/ECB/NoPadding");
        made.init(Cipher.ENCRYPT_MODE, key);
        blockCipher = made;
      }
      return blockCipher.doFinal(blocks);
    } catch (GeneralSecurityException e) {
      throw unavailable(e);
    }
  }

  @Override
  public void seal(byte[] nonce, byte[] context, byte[] plain, byte[] frame, int at) {
    try {
      Cipher gcm;
      try {
        gcm = gcm(Cipher.ENCRYPT_MODE, nonce, context);
      } catch (InvalidAlgorithmParameterException sameNonceAsLastTime) {
        // Equal segments have equal nonces, which is safe, but a used cipher refuses it.
        GCM.remove();
        gcm = gcm(Cipher.ENCRYPT_MODE, nonce, context);
      }
      gcm.doFinal(plain, 0, plain.length, frame, at);
    } catch (GeneralSecurityException e) {
      throw unavailable(e);
    }
  }

  @Override
  public byte @Nullable [] open(byte[] nonce, byte[] context, byte[] frame, int at) {
    try {
      return gcm(Cipher.DECRYPT_MODE, nonce, context).doFinal(frame, at, frame.length - at);
    } catch (AEADBadTagException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw unavailable(e);
    }
  }

  @Override
  public void decryptUnchecked(byte[] nonce, byte[] frame, int at, int length) {
    byte[] counter = Crypto.counter(nonce, Crypto.FIRST_COUNTER);
    // The provider would make a copy of every piece that it has to decrypt in place.
    byte[] run = new byte[Math.min(length, RUN_BYTES)];
    try {
      Cipher ctr = Cipher.getInstance("AES/CTR/NoPadding");
      ctr.init(Cipher.DECRYPT_MODE, key, new IvParameterSpec(counter));
      for (int start = at; start < at + length; start += RUN_BYTES) {
        int count = Math.min(RUN_BYTES, at + length - start);
        for (int done = 0; done < count; done += PIECE_BYTES) {
          ctr.update(frame, start + done, Math.min(PIECE_BYTES, count - done), run, done);
        }
        System.arraycopy(run, 0, frame, start, count);
      }
    } catch (GeneralSecurityException e) {
      throw unavailable(e);
    }
  }

  private Cipher gcm(int mode, byte[] nonce, byte[] context) throws GeneralSecurityException {
    Cipher gcm = GCM.get();
    if (gcm == null) {
      gcm = Cipher.getInstance("AES/GCM/NoPadding");
      GCM.set(gcm);
    }
    gcm.init(mode, key, new GCMParameterSpec(Byte.SIZE * Crypto.TAG_BYTES, nonce));
    gcm.updateAAD(context);
    return gcm;
  }

  private static IllegalStateException unavailable(GeneralSecurityException cause) {
    return new IllegalStateException("this Java platform cannot do AES-256-GCM", cause);
  }
}
