package fleetwarm.node.serve;

import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Shelf;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Traits;
import java.util.Objects;

/**
 * The code of the builds that this node has dropped. A release can come back with another
 * fingerprint, as on another kind of JVM, and must not pass for a new one.
 */
final class RetiredReleases {
  private RetiredReleases() {}

  static void add(Store store, BuildRecord build) {
    Hash fingerprint = build.fingerprint();
    // Notes alone do not tell which code an earlier epoch had.
    if (build.codeEntries() > 0 || (build.held().entries() > 0 && build.held().id().epoch() == 0)) {
      store.writeNote(nameOf(fingerprint, build.notes().code()), new byte[] {1});
      store.writeNote(nameOf(fingerprint, fingerprint.toString()), new byte[] {1});
    }
  }

  /** A disk that came after a build was retired does not know which code that had. */
  static boolean sawTheEndOf(Shelf shelf, Hash fingerprint) {
    return have(shelf, fingerprint, fingerprint.toString());
  }

  /** A build of cd585b2e or earlier left only its code, whatever its names were. */
  static boolean have(Shelf shelf, Hash fingerprint, Traits traits) {
    return have(shelf, fingerprint, traits.release())
        || have(shelf, fingerprint, Objects.toString(traits.get(Traits.CODE), ""));
  }

  private static boolean have(Shelf shelf, Hash fingerprint, String code) {
    return !code.isEmpty() && shelf.note(nameOf(fingerprint, code)) != null;
  }

  /** A publisher chooses the text for its code, so only a digest of it is kept. */
  private static String nameOf(Hash fingerprint, String code) {
    return "retired "
        + Hash.of(new ByteWriter().string(Scope.ownerOf(fingerprint)).string(code).toByteArray());
  }
}
