package fleetwarm.node.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Shelf;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Traits;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The code of the builds that this node has dropped. A release can come back with another
 * fingerprint, as on another kind of JVM, and must not pass for a new one.
 */
final class RetiredReleases {
  /** Also what cd585b2e stored for every build. */
  private static final String UNNAMED = "\1";

  private RetiredReleases() {}

  static void add(Store store, BuildRecord build) {
    Hash fingerprint = build.fingerprint();
    // Notes alone do not tell which code an earlier epoch had.
    if (build.codeEntries() > 0 || (build.held().entries() > 0 && build.held().id().epoch() == 0)) {
      store.writeNote(nameOf(fingerprint, build.notes().code()), new byte[] {1});
      String code = Traits.isNamed(build.notes().code()) ? build.notes().code() : UNNAMED;
      store.writeNote(nameOf(fingerprint, fingerprint.toString()), code.getBytes(UTF_8));
    }
  }

  /**
   * The release of a build that it has dropped, or {@link #UNNAMED}. It is null on a disk that came
   * after the retire.
   */
  static @Nullable String formerCodeOf(Shelf shelf, Hash fingerprint) {
    byte[] code = shelf.note(nameOf(fingerprint, fingerprint.toString()));
    return code == null ? null : new String(code, UTF_8);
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
