package fleetwarm.node.replica;

import fleetwarm.node.store.BuildId;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Where in its peers' logs this node found the records that it has pulled lately. A follower that
 * comes from another node may have got their entries there, long before this node did.
 */
final class Origins {
  private static final int REMEMBERED = 16_384;

  /**
   * Every entry of the record stands in the member's log at or before the position.
   *
   * @param bytes what was pulled for it
   */
  record Origin(BuildId build, long record, int member, Position position, long bytes) {}

  private final Queue<Origin> oldestFirst = new ArrayDeque<>();
  private final Map<BuildId, NavigableMap<Long, Origin>> byBuild = new ConcurrentHashMap<>();

  void note(Origin origin) {
    oldestFirst.add(origin);
    byBuild
        .computeIfAbsent(origin.build(), first -> new ConcurrentSkipListMap<>())
        .put(origin.record(), origin);
    if (oldestFirst.size() > REMEMBERED) {
      Origin oldest = oldestFirst.remove();
      Map<Long, Origin> its = Objects.requireNonNull(byBuild.get(oldest.build()));
      its.remove(oldest.record());
      if (its.isEmpty()) {
        byBuild.remove(oldest.build());
      }
    }
  }

  /** Those of the build's records after one, up to {@code end}. Any thread may call this. */
  Collection<Origin> between(BuildId build, long after, long end) {
    NavigableMap<Long, Origin> its = byBuild.get(build);
    return its == null || after >= end ? List.of() : its.subMap(after, false, end, true).values();
  }
}
