package fleetwarm.node.http;

import fleetwarm.node.disk.DiskException;
import fleetwarm.node.disk.Waits;
import fleetwarm.node.serve.Stretch;
import io.netty.channel.DefaultFileRegion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.function.Consumer;

/** Has the kernel send segments straight from their file, which other downloads share. */
final class StretchRegion extends DefaultFileRegion {
  private static final int PROBE_BYTES = 64 << 10;

  private final Stretch.Piece piece;
  private final Runnable release;
  private final Waits waits;
  private final Consumer<DiskException> onUnreadable;

  StretchRegion(
      Stretch.Piece piece, Runnable release, Waits waits, Consumer<DiskException> onUnreadable) {
    super(piece.file(), piece.offset(), piece.length());
    this.piece = piece;
    this.release = release;
    this.waits = waits;
    this.onUnreadable = onUnreadable;
  }

  /** The kernel does not say whether the socket or the file has failed, so the file is tried. */
  @Override
  public long transferTo(WritableByteChannel target, long position) throws IOException {
    waits.begin(); // The socket does not block, so only the disk can.
    try {
      return super.transferTo(target, position);
    } catch (IOException either) {
      try {
        piece.file().read(ByteBuffer.allocate(PROBE_BYTES), piece.offset() + position);
      } catch (IOException unreadable) {
        onUnreadable.accept(new DiskException("a read of a pack failed", unreadable));
      }
      throw either;
    } finally {
      waits.end();
    }
  }

  @Override
  protected void deallocate() {
    release.run();
  }
}
