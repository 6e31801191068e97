package fleetwarm.protocol;

import fleetwarm.codec.ByteWriter;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.security.spec.NamedParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.security.spec.XECPrivateKeySpec;
import java.util.HexFormat;
import java.util.Iterator;
import javax.crypto.KeyAgreement;
import org.jspecify.annotations.Nullable;

/** Cryptography from the JDK's security providers. */
public final class ProviderCrypto extends Crypto {
  private static final String X509_HEAD = "302a300506032b656e032100";

  private ProviderCrypto() {}

  /** A caller of this does not load the class merely by being verified. */
  public static Crypto create() {
    return new ProviderCrypto();
  }

  @Override
  public byte[] sha256(byte[] prefix, byte[] bytes, int at, int length) {
    MessageDigest sha = newSha256();
    sha.update(prefix);
    sha.update(bytes, at, length);
    return sha.digest();
  }

  @Override
  public byte[] sha256(Iterator<byte[]> pieces) {
    MessageDigest sha = newSha256();
    while (pieces.hasNext()) {
      sha.update(pieces.next());
    }
    return sha.digest();
  }

  private static MessageDigest newSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
  }

  @Override
  public byte[] random(int length) {
    byte[] bytes = new byte[length];
    new SecureRandom().nextBytes(bytes);
    return bytes;
  }

  @Override
  public Aes aes(byte[] key) {
    return new ProviderAes(key);
  }

  @Override
  public byte @Nullable [] x25519(byte[] scalar, byte[] point) {
    byte[] encoded =
        new ByteWriter().raw(HexFormat.of().parseHex(X509_HEAD)).raw(point).toByteArray();
    try {
      KeyFactory keys = KeyFactory.getInstance("X25519");
      KeyAgreement agreement = KeyAgreement.getInstance("X25519");
      agreement.init(
          keys.generatePrivate(new XECPrivateKeySpec(NamedParameterSpec.X25519, scalar)));
      agreement.doPhase(keys.generatePublic(new X509EncodedKeySpec(encoded)), true);
      return agreement.generateSecret();
    } catch (InvalidKeyException smallOrder) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this Java platform cannot do X25519", e);
    }
  }
}
