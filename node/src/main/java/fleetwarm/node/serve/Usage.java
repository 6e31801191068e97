package fleetwarm.node.serve;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Lists;
import fleetwarm.protocol.Hash;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * When each build was last used, and by which cohorts. This is the only use of the wall clock in a
 * node, and only operators act on it. Any thread may call.
 */
final class Usage {
  private static final String NOTE = "usage";
  private static final int MAX_COHORTS = 4;
  private static final long SAVE_INTERVAL_MS = 10_000;

  private static final class Use {
    final Set<String> cohorts = new LinkedHashSet<>();
    long atMs;
    long savedAtMs;
  }

  private final Workshop shop;
  private final InstantSource wallClock;
  private final Map<Hash, Use> uses = new HashMap<>();

  Usage(Workshop shop, InstantSource wallClock) {
    this.shop = shop;
    this.wallClock = wallClock;
  }

  synchronized void touch(Hash fingerprint, String cohort) {
    Use use = of(shop.shelf().build(fingerprint));
    use.atMs = wallClock.millis();
    if (use.cohorts.size() < MAX_COHORTS && use.cohorts.add(cohort)) {
      use.savedAtMs = 0;
    }
  }

  /** A build that this node has only pulled counts as used when it was first noticed. */
  synchronized long lastUsedMs(Holding build) {
    return of(build).atMs;
  }

  /** 0 for a build that this node has only pulled. */
  synchronized long lastSeenInUseMs(Holding build) {
    Use use = of(build);
    return use.cohorts.isEmpty() ? 0 : use.atMs;
  }

  synchronized List<String> cohorts(Holding build) {
    return List.copyOf(of(build).cohorts);
  }

  /** Writes down what changed, and forgets the builds that are empty. */
  synchronized void save() {
    uses.keySet().removeIf(fingerprint -> shop.shelf().build(fingerprint).bytes() == 0);
    for (Holding build : shop.shelf().builds()) {
      if (build.bytes() > 0) {
        save(build, of(build));
      }
    }
  }

  private void save(Holding build, Use use) {
    if (Math.abs(use.atMs - use.savedAtMs) >= SAVE_INTERVAL_MS) {
      use.savedAtMs = use.atMs;
      ByteWriter out = new ByteWriter().unsigned(use.atMs);
      Lists.write(out, List.copyOf(use.cohorts), (cohort, to) -> to.string(cohort));
      shop.replica().withStore(store -> store.writeNote(build.id(), NOTE, out.toByteArray()));
    }
  }

  private Use of(Holding build) {
    return uses.computeIfAbsent(build.id().fingerprint(), fingerprint -> load(build));
  }

  private Use load(Holding build) {
    Use use = new Use();
    use.atMs = wallClock.millis();
    byte[] saved = shop.shelf().note(build.id(), NOTE);
    if (saved != null) {
      ByteReader in = new ByteReader(saved);
      use.atMs = in.unsigned();
      use.savedAtMs = use.atMs;
      use.cohorts.addAll(Lists.read(in, ByteReader::string));
    }
    return use;
  }
}
