package fleetwarm.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.codec.ByteWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A key that nodes derive from the fleet key: a service's, or a reader's. Its holder can trust a
 * node's answer, although every other holder knows its secret. A pair of X25519 keys is derived
 * from the fleet key too, and holders get the public one. Each holder draws a pair of its own, and
 * sends its public key with every request. The answer is sealed with a key that only that holder
 * and a node can compute. Any thread may call it.
 */
final class DerivedKey {
  static final int BYTES = 32;

  private static final int MAX_HOLDERS = 8_192;
  private static final byte BASE_POINT = 9;

  /** One holder's public key, and the sealer of the answers to it. */
  record Own(byte[] publicKey, Sealer answers) {}

  /** Seals its holders' requests. */
  final byte[] secret;

  /** Empty for a reader of no service. */
  final String service;

  final boolean mayPublish;

  private final byte @Nullable [] fleetPrivate;
  private byte @Nullable [] fleetPublic;
  private @Nullable Own own;

  /**
   * By the secret and the holder's public key, the longest unused first. All keys from one fleet
   * key share it, so its size does not grow with the services.
   */
  private final Map<List<Hash>, Sealer> holders;

  /** As a client has it. */
  DerivedKey(byte[] secret, String service, boolean mayPublish, byte[] fleetPublic) {
    this(secret, service, mayPublish, null, Map.of());
    this.fleetPublic = fleetPublic;
  }

  private DerivedKey(
      byte[] secret,
      String service,
      boolean mayPublish,
      byte @Nullable [] fleetPrivate,
      Map<List<Hash>, Sealer> holders) {
    this.secret = secret;
    this.service = service;
    this.mayPublish = mayPublish;
    this.fleetPrivate = fleetPrivate;
    this.holders = holders;
  }

  /** The reader of no service, as a node has it. */
  static DerivedKey readerOf(byte[] fleetSecret) {
    return new DerivedKey(
        derive("fleetwarm reader secret", fleetSecret),
        "",
        /* mayPublish= */ false,
        derive("fleetwarm private key", fleetSecret),
        new LinkedHashMap<>(16, 0.75f, true));
  }

  /** A service's key as a node has it. This one must be the {@link #readerOf} that fleet key. */
  DerivedKey ofService(byte[] fleetSecret, String name) {
    byte[] inputs = new ByteWriter().raw(fleetSecret).raw(Scope.digest(name)).toByteArray();
    byte[] publishing = derive("fleetwarm service secret", inputs);
    return new DerivedKey(publishing, name, /* mayPublish= */ true, fleetPrivate, holders);
  }

  /** The reader of the service whose key this is. */
  DerivedKey reader() {
    byte[] reading = derive("fleetwarm service reader", secret);
    return fleetPrivate == null
        ? new DerivedKey(reading, service, /* mayPublish= */ false, fleetPublic())
        : new DerivedKey(reading, service, /* mayPublish= */ false, fleetPrivate, holders);
  }

  DerivedKey forClients() {
    return new DerivedKey(secret, service, mayPublish, fleetPublic());
  }

  Scope scope() {
    return service.isEmpty() ? Scope.UNOWNED : Scope.of(service);
  }

  synchronized byte[] fleetPublic() {
    if (fleetPublic == null) {
      fleetPublic = publicKeyOf(fleetPrivate());
    }
    return fleetPublic;
  }

  /** A holder's end. It costs a cold JVM about 30 ms, once. */
  synchronized Own own() {
    if (own == null) {
      byte[] privateKey = FleetKey.randomSecret();
      byte[] publicKey = publicKeyOf(privateKey);
      own = new Own(publicKey, sealer(multiply(privateKey, fleetPublic()), publicKey));
    }
    return own;
  }

  /** A node's end. Throws {@link SealException} if the bytes are no public key. */
  Sealer answersTo(byte[] holderPublic) {
    List<Hash> holder = List.of(Hash.wrap(secret), Hash.wrap(holderPublic));
    synchronized (holders) {
      Sealer known = holders.get(holder);
      if (known != null) {
        return known;
      }
    }
    Sealer made = sealer(multiply(fleetPrivate(), holderPublic), holderPublic);
    synchronized (holders) {
      holders.put(holder, made);
      if (holders.size() > MAX_HOLDERS) {
        holders.remove(holders.keySet().iterator().next());
      }
    }
    return made;
  }

  private byte[] fleetPrivate() {
    if (fleetPrivate == null) {
      throw new SealException("only the fleet key can answer for a node");
    }
    return fleetPrivate;
  }

  private Sealer sealer(byte[] agreed, byte[] holderPublic) {
    byte[] inputs = new ByteWriter().raw(secret).raw(holderPublic).raw(agreed).toByteArray();
    return new Sealer(FleetKey.of(derive("fleetwarm answer key", inputs)));
  }

  /** Each purpose has inputs of one length, so a bare hash will do. */
  static byte[] derive(String purpose, byte[] inputs) {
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
