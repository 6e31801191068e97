package fleetwarm.hotspot.fingerprint;

import fleetwarm.codec.zip.Source;
import java.io.File;
import java.io.IOException;

/** A file of the service's that each read opens anew, so that it does not stay open. */
public final class ClosedFile implements Source {
  private final File file;
  private final long length;

  public ClosedFile(File file) {
    this.file = file;
    length = file.length();
  }

  public static byte[] readAll(File file) throws IOException {
    ClosedFile whole = new ClosedFile(file);
    return whole.read(0, whole.length);
  }

  @Override
  public long length() {
    return length;
  }

  @Override
  public void read(long from, byte[] into, int count) throws IOException {
    try (CodeFile in = new CodeFile(file)) {
      in.read(from, into, count);
    }
  }
}
