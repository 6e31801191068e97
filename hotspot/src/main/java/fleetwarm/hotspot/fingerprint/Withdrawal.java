package fleetwarm.hotspot.fingerprint;

import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.util.List;

/**
 * A seeder's word that it has met a {@link Strays stray}. Other releases may then have the same
 * fingerprint, so the entries that are saved under it must not be used. It travels as the name of
 * an entry, and does not bind a JVM that declares other files than that seeder did.
 */
public final class Withdrawal {
  /** For people. */
  public static final String CAUSE =
      "a seeder of this build has loaded a class from outside its roots, and has withdrawn its code."
          + " Give all JVMs the option that it named, or retire the build and seed it again";

  /** No method has such a name. */
  private static final String PREFIX = "withdrawal ";

  private final Declared declared;

  public Withdrawal(Declared declared) {
    this.declared = declared;
  }

  /** What this JVM's own is filed under. It holds no path. */
  public String routine() {
    ByteWriter paths = new ByteWriter();
    for (List<File> files : List.of(declared.plugins(), declared.notCode())) {
      for (File file : files) {
        paths.string(file.getPath());
      }
    }
    return PREFIX.concat(Long.toHexString(Hash.of(paths.toByteArray()).prefix()));
  }

  /** Tells whether a routine is a withdrawal that binds this JVM. */
  public boolean binds(String routine) {
    return routine.startsWith(PREFIX)
        && ((declared.plugins().isEmpty() && declared.notCode().isEmpty())
            || routine.equals(routine()));
  }
}
