package fleetwarm.hotspot.fingerprint;

import fleetwarm.codec.zip.Source;
import fleetwarm.hotspot.machine.Raw;
import java.io.EOFException;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;

/**
 * A file of the service's, read through the {@link LockSafeReader}. The service loses its locks on
 * a file when any descriptor of that file in its table is closed, so nothing else may read such a
 * file. Each trip wakes two threads, so this reads ahead.
 */
final class CodeFile implements Source, AutoCloseable {
  private static final int MOST_AHEAD_BYTES = 1 << 20;
  private static final int GROWTH = 4;

  /** A range of the file, off the heap. */
  private static final class Load {
    long address;
    long capacity;
    long start;
    long end;
  }

  private final File path;
  private final Inode inode;

  // A jar is read in two places by turns: its index and its entries.
  private Load last = new Load();
  private Load other = new Load();

  CodeFile(File path) throws IOException {
    Inode found = Inode.of(path);
    if (found == null || !found.isFile()) {
      throw new FileNotFoundException(path + " is no file");
    }
    this.path = path;
    inode = found;
  }

  @Override
  public long length() {
    return inode.bytes;
  }

  @Override
  public void read(long from, byte[] into, int count) throws IOException {
    for (int done = 0; done < count; ) {
      long at = from + done;
      if (at < last.start || at > last.end) {
        Load before = last;
        last = other;
        other = before;
      }
      if (at < last.start || at >= last.end) {
        long ahead = at == last.end ? GROWTH * (last.end - last.start) : 0;
        fill(last, at, Math.min(Math.max(count - done, ahead), MOST_AHEAD_BYTES));
      }
      int piece = (int) Math.min(count - done, last.end - at);
      Raw.read(last.address + at - last.start, into, done, piece);
      done += piece;
    }
  }

  private void fill(Load load, long from, long bytes) throws IOException {
    load.start = from;
    load.end = from;
    if (bytes > load.capacity) {
      load.address = Raw.UNSAFE.reallocateMemory(load.address, bytes);
      load.capacity = bytes;
    }
    load.end += LockSafeReader.get().read(path, inode, from, load.address, bytes);
    if (load.end == from) {
      throw new EOFException(path + " ends early");
    }
  }

  @Override
  public void close() {
    Raw.UNSAFE.freeMemory(last.address);
    Raw.UNSAFE.freeMemory(other.address);
  }
}
