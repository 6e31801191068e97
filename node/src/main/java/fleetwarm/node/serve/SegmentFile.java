package fleetwarm.node.serve;

import fleetwarm.node.disk.DiskException;
import fleetwarm.protocol.Sealer;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The frames of one chain, under the build's pack key. It is open until its maker and every
 * download have released it. Its maker appends, and any thread may read. The kernel sends the
 * frames unseen, so they are checked afterwards.
 */
final class SegmentFile {
  /** The JDK copies a write to a direct buffer of the same size, and keeps that for the thread. */
  private static final int WRITE_BYTES = 256 << 10;

  private final Spool spool;
  private final FileChannel file;
  private final List<byte[]> nonces = new ArrayList<>();
  private final List<Long> starts = new ArrayList<>(List.of(0L));
  private final List<Integer> checksums = new ArrayList<>();
  private final Runnable onDamaged;

  /** The segments that were handed out since their last check. */
  private final BitSet unchecked = new BitSet();

  private int lastChecked = -1;
  private long bytes;
  private int holders = 1;

  SegmentFile(Spool spool, Runnable onDamaged) throws IOException {
    this.onDamaged = onDamaged;
    this.spool = spool;
    file = spool.open();
  }

  void append(byte[] frame) throws IOException {
    for (int at = 0; at < frame.length; ) {
      spool.waits.begin();
      try {
        at += file.write(ByteBuffer.wrap(frame, at, Math.min(WRITE_BYTES, frame.length - at)));
      } finally {
        spool.waits.end();
      }
    }
    spool.charge(frame.length);
    int checksum = checksum(frame);
    synchronized (this) {
      checksums.add(checksum);
      spool.list(this);
      bytes += frame.length;
      nonces.add(Sealer.nonce(frame));
      starts.add(bytes);
    }
  }

  /** Checks one segment, and returns its size. */
  long checkNext() {
    Stretch stretch;
    int checksum;
    synchronized (this) {
      int later = unchecked.nextSetBit(lastChecked + 1);
      lastChecked = later < 0 ? unchecked.nextSetBit(0) : later;
      unchecked.clear(lastChecked);
      stretch = stretch(lastChecked, lastChecked + 1);
      checksum = checksums.get(lastChecked);
      if (stretch == null) {
        return 0;
      } else if (!unchecked.isEmpty()) {
        spool.checkLater(this);
      }
    }
    try {
      if (checksum(read(stretch)) != checksum) {
        onDamaged.run();
      }
    } catch (EOFException cut) {
      onDamaged.run();
    } catch (IOException e) {
      throw new DiskException("a read of a pack failed", e);
    }
    return stretch.length();
  }

  private static int checksum(byte[] frame) {
    CRC32C checksum = new CRC32C();
    checksum.update(frame);
    return (int) checksum.getValue();
  }

  private byte[] read(Stretch stretch) throws IOException {
    byte[] frame = new byte[(int) stretch.length()];
    spool.waits.begin();
    try {
      for (int at = 0; at < frame.length; ) {
        ByteBuffer piece = ByteBuffer.wrap(frame, at, Math.min(WRITE_BYTES, frame.length - at));
        int read = file.read(piece, stretch.offset() + at);
        if (read < 0) {
          throw new EOFException("a pack's file has been cut");
        }
        at += read;
      }
      return frame;
    } finally {
      spool.waits.end();
      stretch.release().run();
    }
  }

  /** The segments from one up to, and without, another; null if the file is gone. */
  synchronized @Nullable Stretch hold(int from, int to) {
    if (holders > 0 && from < to) {
      if (unchecked.isEmpty()) {
        spool.checkLater(this);
      }
      unchecked.set(from, to);
    }
    return stretch(from, to);
  }

  private synchronized @Nullable Stretch stretch(int from, int to) {
    if (holders == 0) {
      return null;
    }
    holders++;
    long offset = starts.get(from);
    return new Stretch(
        List.copyOf(nonces.subList(from, to)),
        file,
        offset,
        starts.get(to) - offset,
        this::release);
  }

  /** The segment with this nonce; null if it has none. */
  synchronized @Nullable Stretch hold(byte[] nonce) {
    for (int i = 0; i < nonces.size(); i++) {
      if (Arrays.equals(nonces.get(i), nonce)) {
        return hold(i, i + 1);
      }
    }
    return null;
  }

  synchronized void release() {
    if (--holders == 0) {
      spool.unlist(this);
      spool.discard(file, bytes);
    }
  }
}
