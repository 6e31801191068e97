package fleetwarm.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and authenticates frames with the fleet key. Any thread may call it.
 *
 * <p>A frame is its length (4 bytes, counting these too), the format version (1), the key's id (4),
 * a nonce (24), and the ciphertext with its tag (16). The nonce is 16 bytes that the sealer drew at
 * random, its {@link #REVISION} and a counter, so none repeats however many senders share the key.
 * The <em>context</em> is not sent: a frame opens only under the context that it was sealed with,
 * which says what kind of message it is and what it answers.
 */
public final class Sealer {
  public static final int LENGTH_BYTES = 4;
  public static final int NONCE_BYTES = Xaes.NONCE_BYTES;

  /**
   * Tells a node which answers the sender can read. It stands in the nonce, where it is
   * authenticated and a node of an earlier release overlooks it. Releases up to ad5bf258 have 0,
   * 5a990681 has 1, and 160ad050 has 2. In an answer it tells which requests the node can read.
   */
  static final long REVISION = 3;

  static final int OLDEST_REVISION = 2;

  private static final long FIRST_NS = System.nanoTime();

  private static final int VERSION_AT = LENGTH_BYTES;
  private static final int KEY_ID_AT = VERSION_AT + 1;
  private static final int NONCE_AT = KEY_ID_AT + 4;
  private static final int HEADER_BYTES = NONCE_AT + NONCE_BYTES;
  private static final int OVERHEAD = HEADER_BYTES + Crypto.TAG_BYTES;

  private final FleetKey fleetKey;
  private final List<FleetKey.Secret> secrets;
  private final Xaes[] keys;
  private final int[] keyIds;
  private final byte[] salt;
  private final AtomicLong sealed = new AtomicLong(REVISION << 56);

  /** A node's sealers for the services that have shown their key. */
  private final Map<String, Sealer> services = new ConcurrentHashMap<>();

  public Sealer(FleetKey fleetKey) {
    this(fleetKey, Crypto.current().random(NONCE_BYTES - Long.BYTES));
  }

  /** One that the nodes take for the earlier one. The rest of its salt is new. */
  public Sealer(FleetKey fleetKey, long caller) {
    this(fleetKey);
    ByteBuffer.wrap(salt).putLong(caller);
    // Its numbers go on above the earlier one's, which sealed less than a frame a microsecond.
    sealed.addAndGet((System.nanoTime() - FIRST_NS) / 1_000);
  }

  private Sealer(FleetKey fleetKey, byte[] salt) {
    this.fleetKey = fleetKey;
    this.salt = salt;
    secrets = fleetKey.secrets();
    keys = new Xaes[secrets.size()];
    keyIds = new int[keys.length];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = new Xaes(secrets.get(i).bytes());
      keyIds[i] = keys[i].id();
    }
  }

  /** See {@link Incoming#caller}. */
  public long caller() {
    return ByteBuffer.wrap(salt).getLong();
  }

  /** Only for segments, whose nonces are digests and need no salt. */
  static Sealer ofPack(byte[] packKey) {
    return new Sealer(FleetKey.of(packKey), new byte[0]);
  }

  /** A node's sealer for whoever claims to be of this service. */
  Sealer ofService(String service) {
    Sealer known = services.get(service);
    return known != null ? known : new Sealer(fleetKey.answeringService(service, fleetKeys()));
  }

  /** Call it only once a frame has opened, so that strangers cannot fill the heap with names. */
  void remember(String service, Sealer its) {
    services.putIfAbsent(service, its);
  }

  byte[] secret(int key) {
    return secrets.get(key).bytes();
  }

  /** How many keys there are. They are numbered from 0, in the key file's order. */
  public int keys() {
    return keys.length;
  }

  /** How many of the first keys are fleet keys, and not derived ones. */
  public int fleetKeys() {
    int count = 0;
    while (count < keys.length && derived(count) == null) {
      count++;
    }
    return count;
  }

  /** Null for a fleet key. */
  @Nullable DerivedKey derived(int key) {
    return secrets.get(key).derived();
  }

  public byte[] seal(int key, byte[] context, byte[] plain) {
    byte[] nonce =
        ByteBuffer.allocate(NONCE_BYTES).put(salt).putLong(sealed.incrementAndGet()).array();
    return seal(key, nonce, context, plain);
  }

  /** Seals under a nonce that is a keyed digest of the content, for {@link #openByDigest}. */
  byte[] sealByDigest(int key, byte[] plain) {
    byte[] context = {Conversation.SEGMENT};
    return seal(key, digest(key, plain, 0, plain.length), context, plain);
  }

  /**
   * Decrypts the frame at the start of {@code buffer} in place, and returns the segment that has
   * this digest, which must come from an authentic message. Unlike the tag, which it ignores, that
   * holds against others who have the key. It also takes a cold JVM less than half the time.
   */
  Segment openByDigest(byte[] digest, byte[] buffer, int frameLength) {
    int key = keyOf(buffer, frameLength);
    int length = frameLength - OVERHEAD;
    keys[key]
        .cipher(buffer, NONCE_AT)
        .decryptUnchecked(gcmNonce(buffer), buffer, HEADER_BYTES, length);
    if (digest.length != NONCE_BYTES
        || !Crypto.isEqual(digest, digest(key, buffer, HEADER_BYTES, length), 0)) {
      throw new SealException("the segment is not the one that the answer announced");
    }
    return Segment.decode(buffer, HEADER_BYTES, length);
  }

  private byte[] digest(int key, byte[] bytes, int at, int length) {
    return Arrays.copyOf(
        Crypto.current().sha256(keys[key].digestPrefix, bytes, at, length), NONCE_BYTES);
  }

  private byte[] seal(int key, byte[] nonce, byte[] context, byte[] plain) {
    byte[] frame =
        new byte[Limits.check("a frame's size", plain.length + OVERHEAD, Limits.FRAME_BYTES)];
    ByteBuffer.wrap(frame)
        .putInt(frame.length)
        .put((byte) Limits.FORMAT_VERSION)
        .putInt(keyIds[key])
        .put(nonce);
    keys[key]
        .cipher(frame, NONCE_AT)
        .seal(gcmNonce(frame), withHeader(frame, context), plain, frame, HEADER_BYTES);
    return frame;
  }

  /** Returns what was sealed, or throws {@link SealException}. */
  public byte[] open(byte[] context, byte[] frame) {
    Crypto.Aes cipher = keys[keyOf(frame)].cipher(frame, NONCE_AT);
    byte[] plain = cipher.open(gcmNonce(frame), withHeader(frame, context), frame, HEADER_BYTES);
    if (plain == null) {
      throw new SealException("the frame was changed, or belongs to another exchange");
    }
    return plain;
  }

  /** The number of the key that a frame names, or a {@link SealException}. */
  public int keyOf(byte[] frame) {
    return keyOf(frame, frame.length);
  }

  private int keyOf(byte[] frame, int length) {
    if (length < OVERHEAD || frameLength(frame) != length) {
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
    throw new SealException(
        salt.length == 0
            ? "a segment is of another build"
            : "the frame is sealed with another fleet key");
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

  /** The {@link #REVISION} of whoever sealed a frame. */
  static int revision(byte[] frame) {
    return frame[HEADER_BYTES - Long.BYTES] & 0xFF;
  }

  private static byte[] gcmNonce(byte[] frame) {
    return Xaes.gcmNonce(frame, NONCE_AT);
  }

  /** The tag covers the start of the frame too. */
  private static byte[] withHeader(byte[] frame, byte[] context) {
    byte[] both = Arrays.copyOf(frame, NONCE_AT + context.length);
    System.arraycopy(context, 0, both, NONCE_AT, context.length);
    return both;
  }
}
