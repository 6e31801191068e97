package fleetwarm.node.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * A file with the number of the last commit. It is overwritten in place, within one sector, and
 * never synced: a power loss can leave it behind the store, but never ahead of it.
 */
final class MarkFile implements AutoCloseable {
  private static final int BYTES = Long.BYTES + Integer.BYTES;

  private final Path path;
  private FileChannel file;
  private Object fileKey;

  MarkFile(Path path) throws IOException {
    this.path = path;
    file = FileChannel.open(path, CREATE, WRITE);
    fileKey = DataFolder.keyOf(path);
  }

  /** The file gets its name only once its bytes are on the disk, so no power loss empties it. */
  static void createWhole(Path path, long number) throws IOException {
    Path draft = path.resolveSibling(path.getFileName() + ".new");
    Files.write(draft, encode(number), CREATE, WRITE, SYNC);
    Files.move(draft, path, ATOMIC_MOVE);
  }

  /** Empty if the file is missing or damaged. Earlier releases wrote no checksum. */
  static OptionalLong read(Path path) throws IOException {
    boolean existed = Files.exists(path);
    byte[] bytes = Damage.readHint(path);
    if (existed && bytes.length == 0) {
      Files.write(path, bytes); // In place of one with a bad sector, which is gone now.
    }
    long number = bytes.length < Long.BYTES ? 0 : ByteBuffer.wrap(bytes).getLong();
    return bytes.length == Long.BYTES || Arrays.equals(bytes, encode(number))
        ? OptionalLong.of(number)
        : OptionalLong.empty();
  }

  void write(long number) throws IOException {
    file.write(ByteBuffer.wrap(encode(number)), 0);
  }

  /** Whether it has been neither deleted, replaced nor cut. */
  boolean isWhole() throws IOException {
    return DataFolder.isStill(path, fileKey) && file.size() >= BYTES;
  }

  void renew(long number) throws IOException {
    file.close();
    createWhole(path, number);
    file = FileChannel.open(path, CREATE, WRITE);
    fileKey = DataFolder.keyOf(path);
  }

  private static byte[] encode(long number) {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(number);
    return bytes.putInt(Records.crc(bytes.array(), Long.BYTES)).array();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
