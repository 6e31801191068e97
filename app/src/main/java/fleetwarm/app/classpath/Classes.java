package fleetwarm.app.classpath;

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

  /** Returns the SHA-256 that identifies this build as run by this engine on this Java release. */
  byte[] fingerprint();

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
