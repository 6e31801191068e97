package fleetwarm.protocol;

import fleetwarm.codec.ByteWriter;

/**
 * A segment as a node keeps it: sealed once, for any number of followers with any keys. Each build
 * has a <em>pack key</em> for that, which a follower learns from the node's answer.
 */
public final class SealedSegment {

  private final long chain;
  private final byte[] frame;

  /** The sealer is a node's. */
  public SealedSegment(Sealer sealer, Segment segment) {
    chain = segment.chain();
    frame =
        Sealer.ofPack(packKey(sealer, segment.fingerprint())).sealByDigest(0, segment.encoded());
  }

  /**
   * It depends on all of a node's fleet keys, in any order. So nodes agree on it, and whoever is
   * shut out at the end of a rotation does not know the next one.
   */
  static byte[] packKey(Sealer sealer, Hash fingerprint) {
    byte[] key = new byte[DerivedKey.BYTES];
    for (int i = 0; i < sealer.fleetKeys(); i++) {
      byte[] inputs = new ByteWriter().raw(sealer.secret(i)).raw(fingerprint.bytes()).toByteArray();
      byte[] share = DerivedKey.derive("fleetwarm pack key", inputs);
      for (int at = 0; at < key.length; at++) {
        key[at] ^= share[at];
      }
    }
    return Hash.of(key).bytes(); // The sum itself would show one key's share to the other's holder.
  }

  /** Tells a build's pack key from others, and does not show it. */
  public static Hash keyId(Sealer sealer, Hash fingerprint) {
    return Hash.wrap(DerivedKey.derive("fleetwarm pack key id", packKey(sealer, fingerprint)));
  }

  /** See {@link Segment#chain}. */
  public long chain() {
    return chain;
  }

  /** Its size on the wire. */
  public int bytes() {
    return frame.length;
  }

  /** The caller must not change it. */
  public byte[] frame() {
    return frame;
  }
}
