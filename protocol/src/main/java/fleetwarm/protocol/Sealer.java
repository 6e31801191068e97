package fleetwarm.protocol;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and authenticates frames with the fleet key. Any thread may call it.
 *
 * <p>A frame is its length (4 bytes, counting these too), the format version (1), the key's id (4),
 * a nonce (24), and the ciphertext with its tag (16). The nonce is 16 bytes that the sealer drew at
 * random and a counter, so none repeats however many senders share the key. The <em>context</em> is
 * not sent: a frame opens only under the context that it was sealed with, which says what kind of
 * message it is and what it answers.
 */
public final class Sealer {
  public static final int LENGTH_BYTES = 4;
  public static final int NONCE_BYTES = Xaes.NONCE_BYTES;

  private static final int VERSION_AT = LENGTH_BYTES;
  private static final int KEY_ID_AT = VERSION_AT + 1;
  private static final int NONCE_AT = KEY_ID_AT + 4;
  private static final int HEADER_BYTES = NONCE_AT + NONCE_BYTES;
  private static final int OVERHEAD = HEADER_BYTES + Xaes.TAG_BYTES;

  private final List<FleetKey.Secret> secrets;
  private final Xaes[] keys;
  private final int[] keyIds;
  private final byte[] salt = new byte[NONCE_BYTES - Long.BYTES];
  private final AtomicLong sealed = new AtomicLong();

  public Sealer(FleetKey fleetKey) {
    secrets = fleetKey.secrets();
    keys = new Xaes[secrets.size()];
    keyIds = new int[keys.length];
    try {
      for (int i = 0; i < keys.length; i++) {
        keys[i] = new Xaes(secrets.get(i).bytes());
        keyIds[i] = keys[i].id();
      }
    } catch (GeneralSecurityException e) {
      throw unavailable(e);
    }
    new SecureRandom().nextBytes(salt);
  }

  /** How many keys there are. They are numbered from 0, in the key file's order. */
  public int keys() {
    return keys.length;
  }

  /** How many of the first keys are fleet keys, and not a reader's. */
  public int fleetKeys() {
    int count = 0;
    while (count < keys.length && reader(count) == null) {
      count++;
    }
    return count;
  }

  /** Null for a fleet key. */
  @Nullable ReaderKey reader(int key) {
    return secrets.get(key).reader();
  }

  public byte[] seal(int key, byte[] context, byte[] plain) {
    byte[] nonce =
        ByteBuffer.allocate(NONCE_BYTES).put(salt).putLong(sealed.incrementAndGet()).array();
    return seal(key, nonce, context, plain);
  }

  /** Seals under a nonce that is a keyed digest of the content, for {@link #openByDigest}. */
  byte[] sealByDigest(int key, byte[] context, byte[] plain) {
    Xaes.forgetNonce(); // Equal content has an equal nonce, which is safe, but the JDK refuses it.
    return seal(key, digest(key, plain), context, plain);
  }

  /**
   * Returns the content that has this digest, which must come from an authentic message. Unlike the
   * tag, which it ignores, that holds against others who have the key. It also takes a cold JVM
   * less than half the time.
   */
  byte[] openByDigest(byte[] digest, byte[] frame) {
    int key = keyOf(frame);
    byte[] plain;
    try {
      plain = keys[key].decryptUnchecked(frame, NONCE_AT, frame.length - OVERHEAD);
    } catch (GeneralSecurityException e) {
      throw unavailable(e);
    }
    if (!MessageDigest.isEqual(digest, digest(key, plain))) {
      throw new SealException("the segment is not the one that the answer announced");
    }
    return plain;
  }

  private byte[] digest(int key, byte[] plain) {
    MessageDigest sha = Hash.newDigest();
    sha.update(keys[key].digestPrefix);
    return Arrays.copyOf(sha.digest(plain), NONCE_BYTES);
  }

  private byte[] seal(int key, byte[] nonce, byte[] context, byte[] plain) {
    byte[] frame =
        new byte[Limits.check("a frame's size", plain.length + OVERHEAD, Limits.FRAME_BYTES)];
    ByteBuffer.wrap(frame)
        .putInt(frame.length)
        .put((byte) Limits.FORMAT_VERSION)
        .putInt(keyIds[key])
        .put(nonce);
    try {
      cipher(Cipher.ENCRYPT_MODE, key, frame, context)
          .doFinal(plain, 0, plain.length, frame, HEADER_BYTES);
    } catch (GeneralSecurityException e) {
      throw unavailable(e);
    }
    return frame;
  }

  /** Returns what was sealed, or throws {@link SealException}. */
  public byte[] open(byte[] context, byte[] frame) {
    try {
      return cipher(Cipher.DECRYPT_MODE, keyOf(frame), frame, context)
          .doFinal(frame, HEADER_BYTES, frame.length - HEADER_BYTES);
    } catch (AEADBadTagException e) {
      throw new SealException("the frame was changed, or belongs to another exchange");
    } catch (GeneralSecurityException e) {
      throw unavailable(e);
    }
  }

  /** The number of the key that a frame names, or a {@link SealException}. */
  public int keyOf(byte[] frame) {
    if (frame.length < OVERHEAD || frameLength(frame) != frame.length) {
      throw new SealException("these bytes are not one whole frame");
    }
    if (frame[VERSION_AT] != Limits.FORMAT_VERSION) {
      throw new SealException(
          "the frame has format version " + frame[VERSION_AT] + ", not " + Limits.FORMAT_VERSION);
    }
    int id = ByteBuffer.wrap(frame).getInt(KEY_ID_AT);
    for (int key = 0; key < keyIds.length; key++) {
      if (keyIds[key] == id) {
        return key;
      }
    }
    throw new SealException("the frame is sealed with another fleet key");
  }

  /** The length of the frame that starts with these four bytes, or a {@link SealException}. */
  public static int frameLength(byte[] start) {
    int length = ByteBuffer.wrap(start).getInt();
    if (length < OVERHEAD || length > Limits.FRAME_BYTES) {
      throw new SealException("a frame cannot be " + length + " bytes long");
    }
    return length;
  }

  /** The nonce of a frame, which no frame with another content has. */
  public static byte[] nonce(byte[] frame) {
    return Arrays.copyOfRange(frame, NONCE_AT, HEADER_BYTES);
  }

  private Cipher cipher(int mode, int key, byte[] frame, byte[] context)
      throws GeneralSecurityException {
    Cipher cipher = keys[key].cipher(mode, frame, NONCE_AT);
    cipher.updateAAD(frame, 0, NONCE_AT);
    cipher.updateAAD(context);
    return cipher;
  }

  private static IllegalStateException unavailable(GeneralSecurityException cause) {
    return new IllegalStateException("this Java platform cannot do AES-256-GCM", cause);
  }
}
