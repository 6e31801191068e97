package fleetwarm.node.serve;

import fleetwarm.node.store.BuildId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The editions of one channel: the current pack, and a few side editions that followers still read.
 * Dropping one is always safe, since its followers go on in another from their bookmarks.
 */
final class Editions {
  private static final int MAX_SIDE_EDITIONS = 3;
  private static final long IDLE_MS = 5_000;
  private static final long MAX_SIDE_BYTES = 24 << 20;

  /** A newcomer reads a side edition from its start, so it joins only a young or short one. */
  private static final long JOINABLE_MS = 3_000;

  private static final long JOINABLE_BYTES = 1 << 20;

  private final Workshop shop;
  private final BuildId build;
  private final List<Edition> side = new ArrayList<>();
  private volatile @Nullable Edition current;
  private volatile long weight;

  Editions(Workshop shop, BuildId build) {
    this.shop = shop;
    this.build = build;
  }

  /** Any thread may call this. */
  @Nullable Edition current() {
    return current;
  }

  /** Any thread may call this. */
  long weight() {
    return weight;
  }

  void install(Edition pack) {
    Edition old = current;
    if (old != null) {
      addSide(old);
    }
    current = pack;
  }

  /**
   * The edition that goes on from a chain, for a follower that needs the log after {@code reached}.
   * Equal chains on two nodes can stand for different stretches of log, so both must fit.
   */
  @Nullable Edition continuing(long chain, long reached) {
    Edition pack = current;
    if (pack != null && pack.knows(chain)) {
      return pack;
    }
    for (Edition edition : side) {
      if (edition.from <= reached && edition.knows(chain)) {
        return edition;
      }
    }
    return null;
  }

  /** An edition without a pack that holds all entries after {@code reached}. */
  Edition startingBy(long reached) {
    for (Edition edition : side) {
      boolean isShort =
          shop.nowMs() - edition.bornAtMs < JOINABLE_MS || edition.bytes() < JOINABLE_BYTES;
      if (edition.from > 0 && edition.from <= reached && isShort) {
        return edition;
      }
    }
    Edition edition = new Edition(shop, build, reached);
    addSide(edition);
    return edition;
  }

  private void addSide(Edition edition) {
    if (side.size() == MAX_SIDE_EDITIONS) {
      side.remove(side.stream().min(Comparator.comparingLong(old -> old.usedAtMs)).orElseThrow());
    }
    side.add(edition);
  }

  /** Drops the side editions that nobody reads or that have grown long. */
  void prune() {
    side.removeIf(old -> shop.nowMs() - old.usedAtMs > IDLE_MS || old.bytes() > MAX_SIDE_BYTES);
    Edition pack = current;
    weight = side.stream().mapToLong(Edition::weight).sum() + (pack == null ? 0 : pack.weight());
  }

  void clear() {
    side.clear();
    current = null;
  }
}
