package fleetwarm.hotspot.wire;

import fleetwarm.protocol.Crypto;
import java.lang.reflect.Method;
import java.security.Key;
import java.security.MessageDigestSpi;
import java.security.SecureRandom;
import java.security.spec.AlgorithmParameterSpec;
import java.util.Iterator;
import java.util.Objects;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.CipherSpi;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The engines of the JDK's providers, driven without any provider. They are slow in a cold JVM, and
 * serve only where the VM has no stub, as on a processor that lacks the instructions.
 */
final class Engines implements Crypto.Aes {
  private static final String SHA = "sun.security.provider.SHA2$SHA256";
  private static final String AES = "com.sun.crypto.provider.AESCipher$General";
  private static final String GCM = "com.sun.crypto.provider.GaloisCounterMode$AESGCM";

  private static final Method DIGEST_UPDATE =
      method(MessageDigestSpi.class, "engineUpdate", byte[].class, int.class, int.class);
  private static final Method DIGEST = method(MessageDigestSpi.class, "engineDigest");
  private static final Method MODE = method(CipherSpi.class, "engineSetMode", String.class);
  private static final Method PADDING = method(CipherSpi.class, "engineSetPadding", String.class);
  private static final Method INIT =
      method(
          CipherSpi.class,
          "engineInit",
          int.class,
          Key.class,
          AlgorithmParameterSpec.class,
          SecureRandom.class);
  private static final Method CONTEXT =
      method(CipherSpi.class, "engineUpdateAAD", byte[].class, int.class, int.class);
  private static final Method FINISH =
      method(CipherSpi.class, "engineDoFinal", byte[].class, int.class, int.class);

  private final SecretKeySpec key;

  private Engines(byte[] key) {
    this.key = new SecretKeySpec(key, "AES");
  }

  static Crypto.Aes aes(byte[] key) {
    return new Engines(key);
  }

  /** Does each thing once, so that the JDK's classes for it are started on the calling thread. */
  static void rehearse() {
    byte[] digest = sha256(new byte[0], new byte[0], 0, 0);
    Engines engines = new Engines(digest);
    byte[] nonce = new byte[Crypto.NONCE_BYTES];
    byte[] frame = new byte[digest.length + Crypto.TAG_BYTES];
    engines.seal(nonce, digest, engines.encryptBlocks(digest), frame, 0);
    engines.open(nonce, digest, frame, 0);
    engines.decryptUnchecked(nonce, frame, 0, digest.length);
    engines.open(nonce, digest, frame, 0); // The tag is wrong now.
  }

  static byte[] sha256(byte[] prefix, byte[] bytes, int at, int length) {
    Object sha = make(SHA);
    call(sha, DIGEST_UPDATE, prefix, 0, prefix.length);
    call(sha, DIGEST_UPDATE, bytes, at, length);
    return (byte[]) Objects.requireNonNull(call(sha, DIGEST));
  }

  static byte[] sha256(Iterator<byte[]> pieces) {
    Object sha = make(SHA);
    while (pieces.hasNext()) {
      byte[] piece = pieces.next();
      call(sha, DIGEST_UPDATE, piece, 0, piece.length);
    }
    return (byte[]) Objects.requireNonNull(call(sha, DIGEST));
  }

  @Override
  public byte[] encryptBlocks(byte[] blocks) {
    return finish(bare("ECB", null), blocks, 0, blocks.length);
  }

  @Override
  public void seal(byte[] nonce, byte[] context, byte[] plain, byte[] frame, int at) {
    byte[] sealed = finish(gcm(Cipher.ENCRYPT_MODE, nonce, context), plain, 0, plain.length);
    System.arraycopy(sealed, 0, frame, at, sealed.length);
  }

  @Override
  public byte @Nullable [] open(byte[] nonce, byte[] context, byte[] frame, int at) {
    Object gcm = gcm(Cipher.DECRYPT_MODE, nonce, context);
    return (byte[]) call(gcm, FINISH, frame, at, frame.length - at);
  }

  @Override
  public void decryptUnchecked(byte[] nonce, byte[] frame, int at, int length) {
    byte[] counter = Crypto.counter(nonce, Crypto.FIRST_COUNTER);
    byte[] plain = finish(bare("CTR", new IvParameterSpec(counter)), frame, at, length);
    System.arraycopy(plain, 0, frame, at, length);
  }

  private Object bare(String mode, @Nullable IvParameterSpec counter) {
    Object aes = make(AES);
    call(aes, MODE, mode);
    call(aes, PADDING, "NoPadding");
    call(aes, INIT, Cipher.ENCRYPT_MODE, key, counter, null);
    return aes;
  }

  private Object gcm(int mode, byte[] nonce, byte[] context) {
    Object gcm = make(GCM);
    call(gcm, INIT, mode, key, new GCMParameterSpec(Byte.SIZE * Crypto.TAG_BYTES, nonce), null);
    call(gcm, CONTEXT, context, 0, context.length);
    return gcm;
  }

  private static byte[] finish(Object cipher, byte[] bytes, int at, int length) {
    return (byte[]) Objects.requireNonNull(call(cipher, FINISH, bytes, at, length));
  }

  /** Returns null for a wrong tag. */
  private static @Nullable Object call(Object engine, Method method, @Nullable Object... values) {
    try {
      return method.invoke(engine, values);
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof AEADBadTagException) {
        return null;
      }
      throw unavailable(e);
    }
  }

  private static Object make(String name) {
    try {
      return Class.forName(name, true, null).getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw unavailable(e);
    }
  }

  private static Method method(Class<?> holder, String name, Class<?>... types) {
    try {
      Method method = holder.getDeclaredMethod(name, types);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw unavailable(e);
    }
  }

  private static IllegalStateException unavailable(ReflectiveOperationException e) {
    return new IllegalStateException(
        "the JDK's cryptography fails", Objects.requireNonNullElse(e.getCause(), e));
  }
}
