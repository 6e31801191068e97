package fleetwarm.app.serve;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.BitSet;

/** One temporary file, whose pages all unsent responses share, so that they take one descriptor. */
final class SpillFile implements Closeable {
  private static final int PAGE_BYTES = 64 << 10;
  private static final long MAX_BYTES = 4L << 30;

  private final FileChannel file;
  private final BitSet taken = new BitSet();
  private final ByteBuffer scratch = ByteBuffer.allocate(PAGE_BYTES);

  SpillFile(Path folder) throws IOException {
    Path path = Files.createTempFile(folder, "fleetwarm-answers", null);
    file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
  }

  long bytes() {
    return (long) taken.cardinality() * PAGE_BYTES;
  }

  Unsent add(ByteBuffer response) throws IOException {
    if (bytes() + response.remaining() > MAX_BYTES) {
      throw new IOException("4 GiB of answers are unread");
    }
    Spilled spilled = new Spilled();
    try {
      while (response.hasRemaining()) {
        spilled.addPage(response);
      }
      return spilled;
    } catch (IOException e) {
      spilled.release();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private final class Spilled implements Unsent {
    private final ArrayDeque<Integer> pages = new ArrayDeque<>();
    private int size;
    private int sent;

    void addPage(ByteBuffer response) throws IOException {
      int page = taken.nextClearBit(0);
      taken.set(page);
      pages.add(page);
      int length = Math.min(PAGE_BYTES, response.remaining());
      ByteBuffer piece = response.slice(response.position(), length);
      while (piece.hasRemaining()) {
        file.write(piece, (long) page * PAGE_BYTES + piece.position());
      }
      response.position(response.position() + length);
      size += length;
    }

    /** Not by transferTo, after which the socket would still read a page that is used again. */
    @Override
    public boolean writeTo(WritableByteChannel client) throws IOException {
      while (sent < size) {
        int offset = sent % PAGE_BYTES;
        scratch.clear().limit(Math.min(PAGE_BYTES - offset, size - sent));
        if (file.read(scratch, (long) pages.getFirst() * PAGE_BYTES + offset) <= 0) {
          throw new EOFException("the file of unsent answers was cut");
        }
        sent += client.write(scratch.flip());
        if (scratch.hasRemaining()) {
          return false;
        } else if (sent % PAGE_BYTES == 0) {
          taken.clear(pages.removeFirst());
        }
      }
      return true;
    }

    @Override
    public int bytesLeft() {
      return size - sent;
    }

    @Override
    public void release() {
      pages.forEach(taken::clear);
      try {
        file.truncate((long) taken.length() * PAGE_BYTES);
      } catch (IOException e) {
        // Its pages are used again all the same.
      }
    }
  }
}
