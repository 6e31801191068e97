package fleetwarm.app.classpath;

import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A build's classes, as they were when they were fingerprinted. Any thread may use them. */
public interface Classes {
  /** Returns a class file, which the caller must not change. */
  byte @Nullable [] classBytes(String internalName) throws IOException;

  /** See {@link fleetwarm.runtime.ClassSource#isSelfContained}. */
  default boolean isSelfContained(String internalName) {
    return false;
  }

  /** Returns the SHA-256 of its classes. */
  byte[] codeDigest();

  /**
   * Returns the SHA-256 that identifies this build as run by this engine on this Java release.
   *
   * <p>The release counts because the optimizer folds library calls with the host's own library,
   * and {@code Double.toString} or {@code Character.isLetter} differ between releases.
   */
  default byte[] fingerprint() {
    return fingerprint(EngineDigest.read(), System.getProperty("java.specification.version"));
  }

  default byte[] fingerprint(byte[] engine, String javaRelease) {
    ByteWriter parts = new ByteWriter().bytes(engine).string(javaRelease).raw(codeDigest());
    return Hash.of(parts.toByteArray()).bytes();
  }

  /** The heap that it takes from the start. */
  default long heldBytes() {
    return 0;
  }

  /** About the size of all its class files. */
  long fileBytes();

  /** A folder whose classes the fingerprint lacks, as it cannot be listed; or null. */
  default @Nullable File unlistedFolder() {
    return null;
  }
}
