package fleetwarm.app.serve;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Keeps the responses that clients have yet to take: in memory, and past a limit in a file. */
final class Backlog implements Closeable {
  private static final long MODEST_FILE_BYTES = 256 << 20;

  private final long memoryLimit;
  private final String folder;
  private @Nullable SpillFile file;
  private long memoryBytes;

  Backlog(long memoryLimit, String folder) {
    this.memoryLimit = memoryLimit;
    this.folder = folder;
  }

  /** Finds room for a whole response before any of it is sent, so that none is cut off for room. */
  Unsent add(ByteBuffer response) throws IOException {
    if (memoryBytes < memoryLimit || response.remaining() <= Endpoints.SMALL_BYTES) {
      memoryBytes += response.capacity();
      return new InMemory(response);
    }
    if (file == null) {
      file = new SpillFile(Path.of(folder));
    }
    return file.add(response);
  }

  /** Whether further responses may soon find no room. */
  boolean isCrowded() {
    File place = new File(folder);
    return memoryBytes >= memoryLimit
        && ((file != null && file.bytes() >= MODEST_FILE_BYTES)
            || !place.canWrite()
            || place.getUsableSpace() < MODEST_FILE_BYTES);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private final class InMemory implements Unsent {
    private final ByteBuffer bytes;

    InMemory(ByteBuffer bytes) {
      this.bytes = bytes;
    }

    @Override
    public boolean writeTo(WritableByteChannel client) throws IOException {
      client.write(bytes);
      return !bytes.hasRemaining();
    }

    @Override
    public int bytesLeft() {
      return bytes.remaining();
    }

    @Override
    public void release() {
      memoryBytes -= bytes.capacity();
    }
  }
}
