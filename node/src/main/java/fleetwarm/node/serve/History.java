package fleetwarm.node.serve;

import fleetwarm.node.replica.Bookmark;
import fleetwarm.node.replica.View;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where the log ended lately, for feeds that go beside a pack. Any thread may call it. */
final class History {
  /** A minute of beats, if each brings a change. */
  private static final int REMEMBERED = 600;

  private final NavigableMap<Long, byte[]> positionAtMs = new TreeMap<>();

  synchronized void note(View view, long nowMs) {
    if (positionAtMs.isEmpty()
        || !Arrays.equals(positionAtMs.lastEntry().getValue(), view.position())) {
      positionAtMs.put(nowMs, view.position());
    }
    if (positionAtMs.size() > REMEMBERED) {
      positionAtMs.pollFirstEntry();
    }
  }

  /** The oldest that it has, for a time before that; null before the first view. */
  synchronized @Nullable Bookmark at(long atMs) {
    Map.Entry<Long, byte[]> then = positionAtMs.floorEntry(atMs);
    then = then != null ? then : positionAtMs.firstEntry();
    return then == null ? null : Bookmark.decode(then.getValue());
  }
}
