package fleetwarm.node.store;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;

/**
 * What ranking needs to know of an entry, without its long list of parts.
 *
 * @param arrival how many entries of the build this node had before it
 */
public record Listing(Hash name, long variant, String cohort, long hotness, long arrival) {
  static Listing of(Entry entry, long arrival) {
    Label label = entry.label();
    return new Listing(entry.name(), entry.variant(), label.cohort(), label.hotness(), arrival);
  }

  /** The name is the end of the key. */
  static Listing decode(byte[] key, byte[] value) {
    Hash name = Hash.read(new ByteReader(key, key.length - Hash.BYTES, Hash.BYTES));
    ByteReader in = new ByteReader(value);
    return new Listing(name, in.unsigned(), in.string(), in.unsigned(), in.unsigned());
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().unsigned(variant).string(cohort);
    return out.unsigned(hotness).unsigned(arrival).toByteArray();
  }
}
