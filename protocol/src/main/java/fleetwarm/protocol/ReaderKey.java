package fleetwarm.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.codec.ByteWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What lets a reader trust a node's answer, although every other reader knows its secret. A pair of
 * X25519 keys is derived from the fleet key, and readers get the public one. Each reader draws a
 * pair of its own, and sends its public key with every request. The answer is sealed with a key
 * that only that reader and a holder of the fleet key can compute. Any thread may call it.
 */
final class ReaderKey {
  static final int BYTES = 32;

  private static final int MAX_READERS = 8_192;
  private static final byte BASE_POINT = 9;

  /** One reader's public key, and the sealer of the answers to it. */
  record Own(byte[] publicKey, Sealer answers) {}

  /** Seals readers' requests, and the segments for them. */
  final byte[] secret;

  private final byte @Nullable [] fleetPrivate;
  private byte @Nullable [] fleetPublic;
  private @Nullable Own own;

  /** By the reader's public key, the longest unused first. */
  private final Map<Hash, Sealer> readers = new LinkedHashMap<>(16, 0.75f, true);

  /** As a reader has it. */
  ReaderKey(byte[] secret, byte[] fleetPublic) {
    this.secret = secret;
    this.fleetPublic = fleetPublic;
    fleetPrivate = null;
  }

  /** As a node has it. */
  ReaderKey(byte[] fleetSecret) {
    secret = derive("fleetwarm reader secret", fleetSecret);
    fleetPrivate = derive("fleetwarm private key", fleetSecret);
  }

  synchronized byte[] fleetPublic() {
    if (fleetPublic == null) {
      fleetPublic = publicKeyOf(fleetPrivate());
    }
    return fleetPublic;
  }

  /** A reader's end. It costs a cold JVM about 30 ms, once. */
  synchronized Own own() {
    if (own == null) {
      byte[] privateKey = FleetKey.randomSecret();
      byte[] publicKey = publicKeyOf(privateKey);
      own = new Own(publicKey, sealer(multiply(privateKey, fleetPublic()), publicKey));
    }
    return own;
  }

  /** A node's end. Throws {@link SealException} if the bytes are no public key. */
  Sealer answersTo(byte[] readerPublic) {
    Hash reader = Hash.wrap(readerPublic);
    synchronized (readers) {
      Sealer known = readers.get(reader);
      if (known != null) {
        return known;
      }
    }
    Sealer made = sealer(multiply(fleetPrivate(), readerPublic), readerPublic);
    synchronized (readers) {
      readers.put(reader, made);
      if (readers.size() > MAX_READERS) {
        readers.remove(readers.keySet().iterator().next());
      }
    }
    return made;
  }

  private byte[] fleetPrivate() {
    if (fleetPrivate == null) {
      throw new SealException("a reader's key cannot answer for a node");
    }
    return fleetPrivate;
  }

  private Sealer sealer(byte[] agreed, byte[] readerPublic) {
    byte[] inputs = new ByteWriter().raw(secret).raw(readerPublic).raw(agreed).toByteArray();
    return new Sealer(FleetKey.of(derive("fleetwarm answer key", inputs)));
  }

  /** Each purpose has inputs of one length, so a bare hash will do. */
  private static byte[] derive(String purpose, byte[] inputs) {
    return Hash.of(new ByteWriter().bytes(purpose.getBytes(ISO_8859_1)).raw(inputs).toByteArray())
        .bytes();
  }

  private static byte[] publicKeyOf(byte[] privateKey) {
    return multiply(privateKey, Arrays.copyOf(new byte[] {BASE_POINT}, BYTES));
  }

  private static byte[] multiply(byte[] privateKey, byte[] point) {
    byte[] product = Crypto.current().x25519(privateKey, point);
    if (product == null) {
      throw new SealException("a public key is not valid");
    }
    return product;
  }
}
