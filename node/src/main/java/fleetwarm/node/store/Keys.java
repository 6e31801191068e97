package fleetwarm.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Hash;
import java.nio.ByteBuffer;

/**
 * The keys on disk. All that belongs to a build starts with its fingerprint and epoch, so one range
 * deletes it, and a new epoch never meets the keys of an old one.
 */
final class Keys {
  private static final byte[] NOTHING = new byte[0];

  private Keys() {}

  static byte[] formatVersion() {
    return new byte[] {'V'};
  }

  static byte[] note(String name) {
    return ("N" + name).getBytes(UTF_8);
  }

  static byte[] builds() {
    return new byte[] {'B'};
  }

  static byte[] build(Hash fingerprint) {
    return new ByteWriter().raw(builds()).raw(fingerprint.bytes()).toByteArray();
  }

  static byte[] log() {
    return new byte[] {'L'};
  }

  static byte[] log(long sequence) {
    return new ByteWriter().raw(log()).raw(ordered(sequence)).toByteArray();
  }

  /** The keys of a build lie between this for it and this for the next epoch. */
  static byte[] startOf(BuildId build) {
    return within(build, '\0', NOTHING);
  }

  static byte[] entry(BuildId build, Hash name) {
    return within(build, 'e', name.bytes());
  }

  static byte[] chunk(BuildId build, Hash hash) {
    return within(build, 'c', hash.bytes());
  }

  static byte[] records(BuildId build) {
    return within(build, 'l', NOTHING);
  }

  static byte[] record(BuildId build, long sequence) {
    return within(build, 'l', ordered(sequence));
  }

  static byte[] listings(BuildId build) {
    return within(build, 'r', NOTHING);
  }

  static byte[] listings(BuildId build, String routine) {
    return within(build, 'r', new ByteWriter().string(routine).toByteArray());
  }

  static byte[] listing(BuildId build, String routine, Hash name) {
    return within(build, 'r', new ByteWriter().string(routine).raw(name.bytes()).toByteArray());
  }

  static byte[] note(BuildId build, String name) {
    return within(build, 'n', name.getBytes(UTF_8));
  }

  static String nameOfNote(BuildId build, byte[] key) {
    int start = note(build, "").length;
    return new String(key, start, key.length - start, UTF_8);
  }

  /** The number at the end of a key of the log or of a build's records. */
  static long sequenceOf(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  private static byte[] within(BuildId build, char kind, byte[] rest) {
    return ByteBuffer.allocate(2 + Hash.BYTES + Long.BYTES + rest.length)
        .put((byte) 'D')
        .put(build.fingerprint().bytes())
        .putLong(build.epoch())
        .put((byte) kind)
        .put(rest)
        .array();
  }

  private static byte[] ordered(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }
}
