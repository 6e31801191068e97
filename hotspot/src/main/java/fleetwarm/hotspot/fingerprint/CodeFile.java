package fleetwarm.hotspot.fingerprint;

import fleetwarm.codec.zip.Source;
import java.io.File;
import java.io.IOException;

/**
 * A file of the service's, open for reading. The service loses its locks on a file when any
 * descriptor of that file in its table is closed, so nothing else may read such a file.
 */
interface CodeFile extends Source, AutoCloseable {
  static CodeFile open(File path) throws IOException {
    Porter porter = Porter.get();
    return porter != null ? new CarriedFile(path, porter) : new KeptFile(path);
  }

  /** Says that the service is likely to lock this file. */
  default void keep() {}

  @Override
  void close() throws IOException;
}
