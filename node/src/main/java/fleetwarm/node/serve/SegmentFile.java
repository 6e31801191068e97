package fleetwarm.node.serve;

import fleetwarm.codec.MalformedException;
import fleetwarm.node.disk.DiskException;
import fleetwarm.node.serve.PackFooter.Frame;
import fleetwarm.protocol.SealedSegment;
import fleetwarm.protocol.Sealer;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Frames of one chain, under the build's pack key. It is open until its maker and every download
 * have released it. Its maker appends, and any thread may read. The kernel sends the frames unseen,
 * so they are checked afterwards.
 */
final class SegmentFile {
  private final Spool spool;
  private final FileChannel file;
  private final List<Frame> frames = new ArrayList<>();
  private final List<byte[]> nonces = new ArrayList<>();
  private final List<Long> starts = new ArrayList<>(List.of(0L));
  private final Runnable onDamaged;

  /** The segments that were handed out since their last check. */
  private final BitSet unchecked = new BitSet();

  private @Nullable Path draft;
  private int lastChecked = -1;

  /** What it takes of the spool's room. A stored pack takes the folder's. */
  private long chargedBytes;

  private int holders = 1;

  /** An empty one, which has no name unless it is the {@code draft} of a pack. */
  SegmentFile(Spool spool, @Nullable Path draft, Runnable onDamaged) throws IOException {
    this(spool, draft == null ? spool.open() : spool.create(draft), onDamaged);
    this.draft = draft;
  }

  /** That of a stored pack, which is empty until it has been {@linkplain #load loaded}. */
  SegmentFile(Spool spool, FileChannel file, Runnable onDamaged) {
    this.onDamaged = onDamaged;
    this.spool = spool;
    this.file = file;
  }

  /** Reads and checks every frame, which also brings them into memory for the download. */
  void load(List<Frame> listed) throws IOException {
    long at = 0;
    for (Frame frame : listed) {
      byte[] bytes = spool.read(file, at, frame.bytes());
      if (checksum(bytes) != frame.checksum()) {
        throw new MalformedException("a segment is damaged");
      }
      add(frame, bytes);
      at += frame.bytes();
    }
  }

  void append(SealedSegment segment) throws IOException {
    byte[] bytes = segment.frame();
    spool.write(file, bytes);
    spool.charge(bytes.length);
    synchronized (this) {
      chargedBytes += bytes.length;
      add(new Frame(bytes.length, segment.chain(), checksum(bytes)), bytes);
    }
  }

  private synchronized void add(Frame frame, byte[] bytes) {
    spool.list(this);
    starts.add(starts.get(frames.size()) + bytes.length);
    frames.add(frame);
    nonces.add(Sealer.nonce(bytes));
  }

  /** Ends a draft and puts it among the stored packs. Nothing may be appended, even if it fails. */
  StoredPack store(Path itsDraft, PackLabel label) throws IOException {
    spool.write(file, new PackFooter(label, frames).encode());
    StoredPack stored = spool.packs.store(itsDraft, label);
    synchronized (this) {
      draft = null;
      spool.charge(-chargedBytes);
      chargedBytes = 0;
    }
    return stored;
  }

  synchronized int segments() {
    return frames.size();
  }

  /** Checks one segment, and returns its size. */
  long checkNext() {
    long offset;
    Frame frame;
    synchronized (this) {
      if (holders == 0) {
        return 0;
      }
      holders++;
      int later = unchecked.nextSetBit(lastChecked + 1);
      lastChecked = later < 0 ? unchecked.nextSetBit(0) : later;
      unchecked.clear(lastChecked);
      offset = starts.get(lastChecked);
      frame = frames.get(lastChecked);
      if (!unchecked.isEmpty()) {
        spool.checkLater(this);
      }
    }
    try {
      if (checksum(spool.read(file, offset, frame.bytes())) != frame.checksum()) {
        onDamaged.run();
      }
    } catch (EOFException cut) {
      onDamaged.run();
    } catch (IOException e) {
      throw new DiskException("a read of a pack failed", e);
    } finally {
      release();
    }
    return frame.bytes();
  }

  static int checksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  /** The segments from one up to, and without, a later one; null if the file is gone. */
  synchronized @Nullable Stretch hold(int from, int to) {
    if (holders == 0) {
      return null;
    }
    holders++;
    if (unchecked.isEmpty()) {
      spool.checkLater(this);
    }
    unchecked.set(from, to);
    long offset = starts.get(from);
    return new Stretch(
        List.copyOf(nonces.subList(from, to)),
        List.of(new Stretch.Piece(file, offset, starts.get(to) - offset)),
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
      spool.discard(file, chargedBytes);
      if (draft != null) {
        spool.packs.delete(draft);
      }
    }
  }
}
