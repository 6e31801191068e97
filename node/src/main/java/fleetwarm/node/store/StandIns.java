package fleetwarm.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Scope;
import java.util.Arrays;

/**
 * Where the facts lie that must outlast a {@link Release}'s builds. A <em>stand-in</em> is a
 * fingerprint that follows from an owner and a key, and has no code. So every release of the nodes
 * copies its entries, and no retire ends them.
 */
public final class StandIns {
  private static final byte[] PREFIX = "release:".getBytes(UTF_8);

  private static final byte[] BOOK = "release:retired:".getBytes(UTF_8);

  private StandIns() {}

  /** The one for this key and the build's owner. */
  public static Hash of(Hash build, String key) {
    return withPrefix(PREFIX, Scope.besideBuild(build, Hash.of(key.getBytes(UTF_8))));
  }

  /** The one that lists the retired releases of the build's owner. */
  public static Hash bookOf(Hash build) {
    return withPrefix(BOOK, Scope.besideBuild(build, Hash.wrap(new byte[Hash.BYTES])));
  }

  public static boolean include(Hash fingerprint) {
    return hasPrefix(PREFIX, fingerprint);
  }

  static boolean isABook(Hash fingerprint) {
    return hasPrefix(BOOK, fingerprint);
  }

  private static Hash withPrefix(byte[] prefix, Hash hash) {
    byte[] bytes = hash.bytes();
    System.arraycopy(prefix, 0, bytes, 0, prefix.length);
    return Hash.wrap(bytes);
  }

  private static boolean hasPrefix(byte[] prefix, Hash fingerprint) {
    return Arrays.equals(fingerprint.bytes(), 0, prefix.length, prefix, 0, prefix.length);
  }
}
