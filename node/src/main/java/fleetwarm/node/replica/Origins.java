package fleetwarm.node.replica;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Lists;
import fleetwarm.node.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Where in its peers' logs this node found what it has pulled since its start. A follower that
 * comes from another node may have no position in this run, and would else be sent all of that
 * again.
 */
final class Origins {
  /** A follower lacks the latest entries, if any. */
  private static final int MARKS_PER_BUILD = 256;

  /** Whoever has read so far has the build's entries from the run's start up to this record. */
  private record Mark(Bookmark sources, long record) {}

  private final Store store;
  private final long start;
  private final Map<BuildId, Bookmark> sources = new HashMap<>();
  private final Map<BuildId, List<Mark>> marks = new ConcurrentHashMap<>();
  private boolean closed;

  Origins(Store store) {
    this.store = store;
    start = store.logEnd();
  }

  /** Call when entries have been put that stand in the member's log at or before the position. */
  void note(BuildId build, int member, Position position) {
    Bookmark before = sources.getOrDefault(build, Bookmark.START);
    Position last = before.at(member);
    // The member's next run may lack what its last one had.
    closed |= !last.equals(Position.START) && last.run() != position.run();
    if (!closed) {
      sources.put(build, last.covers(position) ? before : before.with(member, position));
      store.whenDurable(() -> mark(build));
    }
  }

  /** Call before the store takes an entry from anywhere else. The marks so far stay true. */
  void close() {
    closed = true;
  }

  private void mark(BuildId build) {
    if (!closed) {
      List<Mark> its = new ArrayList<>(marks.getOrDefault(build, List.of()));
      its.add(new Mark(sources.getOrDefault(build, Bookmark.START), store.logEnd()));
      marks.put(build, Lists.last(its, MARKS_PER_BUILD));
    }
  }

  /**
   * How far a follower that needs no record up to {@code reached} needs none of this build. Any
   * thread may call this.
   */
  long extend(long reached, BuildId build, Bookmark bookmark) {
    List<Mark> its = reached < start ? List.of() : marks.getOrDefault(build, List.of());
    for (int i = its.size() - 1; i >= 0 && its.get(i).record() > reached; i--) {
      if (bookmark.covers(its.get(i).sources())) {
        return its.get(i).record();
      }
    }
    return reached;
  }
}
