package fleetwarm.node.serve;

import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the builds that each key reaches in order, with their sums, so that no question walks them
 * all. It never reads the disk. Any thread may call it.
 */
final class Holdings {
  private static final class Group {
    final NavigableMap<Hash, Holding> builds = new TreeMap<>();

    /** Why a build or a service takes no more, by its fingerprint or owner. */
    final Map<Object, String> full = new HashMap<>();

    long bytes;

    void put(Holding build) {
      Holding before = builds.put(build.id().fingerprint(), build);
      bytes += build.bytes() - (before == null ? 0 : before.bytes());
    }
  }

  private final Resources room;
  private final Changes changes;
  private final Group all = new Group();
  private final Map<String, Group> byOwner = new HashMap<>();

  Holdings(Shelf shelf, Resources room) {
    this.room = room;
    changes = new Changes(shelf, this::enter);
  }

  synchronized long bytes(Scope scope) {
    return of(scope.owner()).bytes;
  }

  /** Those of the service that owns this build. */
  synchronized long bytesBeside(Hash build) {
    return of(Scope.ownerOf(build)).bytes;
  }

  synchronized Fullness fullness(Scope scope) {
    List<String> reasons = of(scope.owner()).full.values().stream().sorted().toList();
    return new Fullness(
        room.quotas.whyNodeIsFull(all.bytes, room.spool.freeBytes()),
        reasons,
        room.spool.isStarved());
  }

  /** Why this build would take no more code, or the empty string. */
  synchronized String whyFull(Holding build) {
    Hash fingerprint = build.id().fingerprint();
    return Stream.of(
            room.quotas.whyServiceIsFull(bytesBeside(fingerprint), fingerprint),
            room.quotas.whyBuildIsFull(build),
            room.quotas.whyNodeIsFull(all.bytes, room.spool.freeBytes()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse("");
  }

  /** In the order of their fingerprints. Each is looked up only as it is taken. */
  Stream<Holding> after(@Nullable Hash last, Scope scope) {
    return Stream.iterate(
        next(last, scope), build -> build != null, build -> next(build.id().fingerprint(), scope));
  }

  /** Those whose fingerprints begin with these hex digits. */
  synchronized List<Holding> beginningWith(String digits, Scope scope) {
    int rest = 2 * Hash.BYTES - digits.length();
    Hash first = Hash.parse(digits + "0".repeat(rest));
    Hash last = Hash.parse(digits + "f".repeat(rest));
    return List.copyOf(of(scope.owner()).builds.subMap(first, true, last, true).values());
  }

  private synchronized @Nullable Holding next(@Nullable Hash last, Scope scope) {
    NavigableMap<Hash, Holding> builds = of(scope.owner()).builds;
    Map.Entry<Hash, Holding> next = last == null ? builds.firstEntry() : builds.higherEntry(last);
    return next == null ? null : next.getValue();
  }

  private Group of(@Nullable String owner) {
    changes.catchUp();
    return owner == null ? all : byOwner.getOrDefault(owner, new Group());
  }

  private void enter(Holding build) {
    Hash fingerprint = build.id().fingerprint();
    String owner = Scope.ownerOf(fingerprint);
    Group own = byOwner.computeIfAbsent(owner, first -> new Group());
    for (Group group : List.of(own, all)) {
      group.put(build);
      group.full.compute(fingerprint, (same, last) -> room.quotas.whyBuildIsFull(build));
      group.full.compute(
          owner, (same, last) -> room.quotas.whyServiceIsFull(own.bytes, fingerprint));
    }
  }
}
