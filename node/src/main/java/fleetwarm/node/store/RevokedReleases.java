package fleetwarm.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request.Publish;
import fleetwarm.protocol.Revocation;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Traits;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Revokes each later build of a revoked {@link Traits#release}, as on a new kind of processor. The
 * fact is the {@link Revocation} of a <em>stand-in</em>: a fingerprint that follows from the
 * release and its service, and has no other entry. So every release of the nodes copies it, and no
 * retire ends it.
 */
public final class RevokedReleases {
  private static final byte[] PREFIX = "release:".getBytes(UTF_8);
  private static final String TRAITS = Note.Kind.TRAITS.routine();

  private RevokedReleases() {}

  /** The stand-in for the release that this build has. */
  public static Hash standIn(Hash build, String release) {
    byte[] bytes = Scope.besideBuild(build, Hash.of(release.getBytes(UTF_8))).bytes();
    System.arraycopy(PREFIX, 0, bytes, 0, PREFIX.length);
    return Hash.wrap(bytes);
  }

  public static boolean isStandIn(Hash fingerprint) {
    return Arrays.equals(fingerprint.bytes(), 0, PREFIX.length, PREFIX, 0, PREFIX.length);
  }

  /**
   * Adds its build's revocation to a publish that tells of a revoked release. A majority has that
   * fact and a majority gets the publish, so one node sees both, and the others copy from it.
   */
  public static Publish applyTo(Publish publish, Store store) {
    if (publish.entries().stream().noneMatch(entry -> isRevoked(entry, publish, store))) {
      return publish;
    }
    Hash build = publish.fingerprint();
    return new Publish(
        build,
        publish.epoch(),
        Stream.concat(Stream.of(Revocation.entryOf(build)), publish.entries().stream()).toList(),
        Stream.concat(Stream.of(Revocation.NOTE.chunk()), publish.chunks().stream()).toList());
  }

  /** Whether the entry holds the traits of a revoked release. */
  private static boolean isRevoked(Entry entry, Publish publish, Store store) {
    boolean isTraits = entry.label().routine().equals(TRAITS);
    byte[] text = isTraits ? store.codeOf(entry, publish) : null;
    if (text == null) {
      return false;
    }
    String release = Traits.parse(new String(text, UTF_8)).release();
    return LastingRevocations.isIn(
        store.build(standIn(publish.fingerprint(), release)).id(), store);
  }
}
