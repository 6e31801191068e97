package fleetwarm.node.serve;

import static fleetwarm.protocol.SealedSegment.PACK_KEY;

import fleetwarm.node.serve.Edition.Progress;
import fleetwarm.node.store.BuildId;
import fleetwarm.protocol.SealedSegment;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An edition's frames. They lie in one file, under the build's pack key. Instances of the first
 * revision, which run until their next deploy, can open only frames under their own key, so a copy
 * is made when one of them asks. Any thread may call it.
 */
final class SegmentFiles {
  private final Workshop shop;
  private final BuildId build;
  private final Runnable onDamaged;
  private final Map<Integer, SegmentFile> byKey = new ConcurrentHashMap<>();
  private boolean closed;

  SegmentFiles(Workshop shop, BuildId build, Runnable onDamaged) {
    this.onDamaged = onDamaged;
    this.shop = shop;
    this.build = build;
  }

  /** It must not overlap with {@link #close}. */
  void append(SealedSegment segment) throws IOException {
    file(PACK_KEY).append(segment.frame());
  }

  /** Writes a slice of what a key's copy lacks of the first so many segments. */
  Progress copy(int key, int segments, boolean isPack) throws IOException {
    return key == PACK_KEY || segments == 0 ? Progress.DONE : copySlice(key, segments, isPack);
  }

  private synchronized Progress copySlice(int key, int segments, boolean isPack)
      throws IOException {
    if (closed) {
      return Progress.STUCK;
    }
    SegmentFile copy = file(key);
    for (long written = 0; copy.segments() < segments; ) {
      if (written >= shop.room().budgets.sliceBytes()) {
        return Progress.MORE;
      } else if (!shop.hasRoom(build, isPack)) {
        return Progress.STUCK;
      }
      byte[] frame = file(PACK_KEY).read(copy.segments());
      copy.append(SealedSegment.reseal(shop.sealer(), build.fingerprint(), frame, key));
      written += frame.length;
    }
    return Progress.DONE;
  }

  private synchronized SegmentFile file(int key) throws IOException {
    SegmentFile file = byKey.get(key);
    if (file == null) {
      file = new SegmentFile(shop.room().spool, onDamaged);
      byKey.put(key, file);
    }
    return file;
  }

  /** Null if the file is gone, or the key's copy does not reach so far yet. */
  @Nullable Stretch hold(int key, int first, int end) {
    SegmentFile file = byKey.get(key);
    return file == null || file.segments() < end ? null : file.hold(first, end);
  }

  int count() {
    return byKey.size();
  }

  synchronized void close() {
    closed = true;
    byKey.values().forEach(SegmentFile::release);
  }
}
