package fleetwarm.node.serve;

import static java.util.Comparator.reverseOrder;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.replica.LastUse;
import fleetwarm.node.replica.Uses;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Lists;
import fleetwarm.protocol.Hash;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * When each build was last used, here and at any node, and by which cohorts. The times are the wall
 * clock's, so only operators act on them. Any thread may call.
 */
final class Usage implements Uses {
  private static final String NOTE = "usage";
  private static final int MAX_COHORTS = 4;
  private static final long SAVE_INTERVAL_MS = 10_000;

  /** A use that no other has followed for so long is saved, however soon after the last saving. */
  private static final long QUIET_MS = 1_000;

  /** What this node has seen itself. */
  private static final class Use {
    final Set<String> cohorts = new LinkedHashSet<>();
    long atMs;
    long savedAtMs;
    long savedAnywhereMs;

    Use(long atMs) {
      this.atMs = atMs;
    }
  }

  /** The last use at any node, and the version with which this node learnt of it. */
  private record Known(long atMs, long version) {}

  private final ServingContext context;
  private final InstantSource wallClock;
  private final Map<BuildId, Use> uses = new HashMap<>();

  /** It has builds that this node has yet to pull, too. */
  private final Map<BuildId, Known> anywhere = new HashMap<>();

  private final NavigableMap<Long, LastUse> byVersion = new TreeMap<>();

  /** The builds of which something may be left to save or to forget. */
  private final Set<BuildId> unsettled = new LinkedHashSet<>();

  private final Changes changes;
  private final StrayUses strays;
  private long version = 1;

  Usage(ServingContext context, InstantSource wallClock) {
    this.context = context;
    this.wallClock = wallClock;
    strays = new StrayUses(context.shelf());
    changes = new Changes(context.shelf(), this::notice);
    for (Holding build : context.shelf().builds()) {
      if (build.bytes() > 0) {
        load(build);
      }
    }
  }

  synchronized void touch(Hash fingerprint, String cohort) {
    Holding build = context.shelf().build(fingerprint);
    Use use = of(build);
    unsettled.add(build.id());
    long beforeMs = use.atMs;
    boolean isFirst = use.cohorts.isEmpty();
    use.atMs = wallClock.millis();
    if (use.cohorts.size() < MAX_COHORTS && use.cohorts.add(cohort)) {
      use.savedAtMs = 0;
    }
    if (knownMs(build.id()) > use.atMs) {
      forget(build.id()); // The clock has been set back.
    }
    if (build.bytes() == 0) {
      strays.add(new LastUse(build.id(), use.atMs));
      if (knownMs(build.id()) > 0) {
        learn(build.id(), use.atMs);
      }
      return;
    }
    learn(build.id(), use.atMs);
    // A crash must not leave a build idle that has come into use.
    if (isFirst || use.atMs - beforeMs >= SAVE_INTERVAL_MS) {
      save(build, use);
    }
  }

  /**
   * A peer whose clock is ahead must not make a build the last used for good. Its word shows that
   * the build exists, so the others now hear of a use here, even if this node has no room for it.
   */
  @Override
  public synchronized void hear(LastUse use) {
    long atMs = Math.max(use.atEpochMs(), strays.atMs(use.build()));
    learn(use.build(), Math.min(atMs, wallClock.millis()));
  }

  private void learn(BuildId build, long atMs) {
    if (atMs > knownMs(build)) {
      forget(build);
      anywhere.put(build, new Known(atMs, ++version));
      byVersion.put(version, new LastUse(build, atMs));
      unsettled.add(build);
    }
  }

  private void forget(BuildId build) {
    Known known = anywhere.remove(build);
    if (known != null) {
      byVersion.remove(known.version());
    }
  }

  private long knownMs(BuildId build) {
    Known known = anywhere.get(build);
    return known == null ? 0 : known.atMs();
  }

  @Override
  public synchronized long version() {
    return version;
  }

  @Override
  public synchronized List<LastUse> since(long told) {
    return List.copyOf(byVersion.tailMap(told, false).values());
  }

  /** At this node. A build that it has only pulled counts as used when it was first noticed. */
  synchronized long lastUsedMs(Holding build) {
    return of(build).atMs;
  }

  /** The same as {@link #lastUsedMs} if it knows of no use. */
  synchronized long lastUsedAnywhereMs(Holding build) {
    long seenMs = lastSeenInUseMs(build);
    return seenMs > 0 ? seenMs : lastUsedMs(build);
  }

  /** At any node; 0 if it knows of no use. */
  synchronized long lastSeenInUseMs(Holding build) {
    Use use = of(build);
    if (!use.cohorts.isEmpty()) {
      learn(build.id(), use.atMs);
    }
    learn(build.id(), Math.min(strays.atMs(build.id()), wallClock.millis()));
    return knownMs(build.id());
  }

  /** Those that are empty come last. */
  List<Holding> lastUsedFirst(List<Holding> builds) {
    Map<Holding, Long> usedMs = new HashMap<>();
    builds.forEach(build -> usedMs.put(build, build.bytes() == 0 ? 0 : lastUsedAnywhereMs(build)));
    return builds.stream().sorted(Comparator.comparing(usedMs::get, reverseOrder())).toList();
  }

  synchronized List<String> cohorts(Holding build) {
    return List.copyOf(of(build).cohorts);
  }

  /** Writes down what changed, and forgets the builds that are empty. */
  synchronized void save() {
    changes.catchUp();
    strays.save(context);
    List.copyOf(unsettled).stream().filter(this::settle).forEach(unsettled::remove);
  }

  private void notice(Holding build) {
    if (build.id().epoch() > 0) {
      unsettled.add(new BuildId(build.id().fingerprint(), build.id().epoch() - 1));
    }
    unsettled.add(build.id());
  }

  /** Returns whether nothing is left to do until the build's next use. */
  private boolean settle(BuildId id) {
    Holding build = context.shelf().build(id.fingerprint());
    if (context.isRetired(id)) {
      forget(id);
    }
    if (build.bytes() == 0 || !build.id().equals(id)) {
      uses.remove(id);
      return true;
    }
    Use use = of(build);
    save(build, use);
    return use.savedAnywhereMs == knownMs(id);
  }

  private void save(Holding build, Use use) {
    long anywhereMs = lastSeenInUseMs(build);
    long newsMs = Math.abs(anywhereMs - use.savedAnywhereMs);
    if (Math.max(Math.abs(use.atMs - use.savedAtMs), newsMs) >= SAVE_INTERVAL_MS
        || (newsMs > 0 && wallClock.millis() - anywhereMs >= QUIET_MS)) {
      use.savedAtMs = use.atMs;
      use.savedAnywhereMs = anywhereMs;
      ByteWriter out = new ByteWriter().unsigned(use.atMs);
      Lists.write(out, List.copyOf(use.cohorts), (cohort, to) -> to.string(cohort));
      byte[] note = out.unsigned(anywhereMs).toByteArray();
      context.replica().withStore(store -> store.writeNote(build.id(), NOTE, note));
    }
  }

  /** It reads no disk, as all that this has was loaded at the start. */
  private Use of(Holding build) {
    return uses.computeIfAbsent(build.id(), first -> new Use(wallClock.millis()));
  }

  private void load(Holding build) {
    Use use = of(build);
    byte[] saved = context.shelf().note(build.id(), NOTE);
    if (saved != null) {
      ByteReader in = new ByteReader(saved);
      use.atMs = in.unsigned();
      use.savedAtMs = use.atMs;
      use.cohorts.addAll(Lists.read(in, ByteReader::string));
      use.savedAnywhereMs = in.remaining() == 0 ? 0 : in.unsigned();
      learn(build.id(), Math.min(use.savedAnywhereMs, wallClock.millis()));
    }
  }
}
