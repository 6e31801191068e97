package fleetwarm.node.serve;

import fleetwarm.node.replica.Need;
import fleetwarm.node.replica.View;
import fleetwarm.node.store.BuildId;
import fleetwarm.protocol.Variants;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The editions of one channel: the current pack, and a few side editions that followers still read.
 * Dropping one is always safe, since its followers go on in another from their bookmarks.
 */
final class Editions {
  private static final int MAX_SIDE_EDITIONS = 3;

  /** Long enough for a reader whose download broke, or who gave up waiting, to come back. */
  private static final long KEEP_MS = 60_000;

  private static final long IDLE_MS = 5_000;
  private static final long LONG_BYTES = 24 << 20;

  /** A newcomer reads a side edition from its start, so it joins only a young or short one. */
  private static final long JOINABLE_MS = 3_000;

  private static final long JOINABLE_BYTES = 1 << 20;

  /** A need of more records is dear to write, so followers with nearly the same one share it. */
  private static final int FEW_RECORDS = 64;

  private static final int COUNTED_RECORDS = 16_384;

  /** So much that a follower has had from another node may be sent again, to share an edition. */
  private static final long FEW_GAP_BYTES = 4 << 20;

  /**
   * Such an edition is the last to make way for so long, as its readers may be asking elsewhere.
   */
  private static final long DEAR_MS = 15_000;

  private static final class Side {
    final Edition edition;
    final long sinceMs;
    long usedAtMs;

    /** It may be read to its end, but its readers then go on in a newer one. */
    boolean isSuperseded;

    Side(Edition edition, long nowMs) {
      this.edition = edition;
      sinceMs = nowMs;
      usedAtMs = nowMs;
    }
  }

  private final ServingContext context;
  private final BuildId build;
  private final List<Side> sides = new ArrayList<>();
  private volatile @Nullable Edition current;
  private volatile long heapBytes;
  private volatile long fileBytes;

  Editions(ServingContext context, BuildId build) {
    this.context = context;
    this.build = build;
  }

  /** It may still be under way. Any thread may call this, and the next two. */
  @Nullable Edition current() {
    return current;
  }

  long heapBytes() {
    return heapBytes;
  }

  long fileBytes() {
    return fileBytes;
  }

  void install(Edition pack) {
    Edition old = current;
    current = pack;
    if (old != null && addSide(old) == null) {
      old.close();
    }
    // Each edition compresses every new entry again, so all earlier followers now meet in one.
    if (sides.stream().filter(side -> !side.isSuperseded).count() > 1) {
      sides.forEach(side -> side.isSuperseded |= side.edition.state().isWhole());
    }
  }

  /** The pack that a booting follower has begun to read. */
  @Nullable Edition begun(long chain) {
    return find(edition -> edition.from == 0 && edition.knows(chain));
  }

  /**
   * The edition that goes on from a chain, for a follower with this need. Equal chains on two nodes
   * can stand for different stretches of log, so both must fit.
   */
  @Nullable Edition continuing(long chain, Need need) {
    return find(
        edition -> edition.knows(chain) && edition.meets(need) && !endsAt(edition, chain, need));
  }

  private boolean endsAt(Edition edition, long chain, Need need) {
    Edition.State state = edition.state();
    return sides.stream().anyMatch(side -> side.isSuperseded && side.edition.equals(edition))
        && edition.read(chain, state) == state.segments()
        && need.after() >= state.covered();
  }

  private @Nullable Edition find(Predicate<Edition> fits) {
    Edition pack = current;
    return pack != null && fits.test(pack) ? pack : use(side -> fits.test(side.edition));
  }

  /**
   * An edition without a pack that meets the need; null while all places are taken by editions that
   * others are waiting for.
   */
  @Nullable Edition meeting(Need need, View view) {
    Edition joined = use(side -> isJoinable(side, need));
    if (joined != null) {
      return joined;
    }
    int records = recordsAfter(need.after(), view);
    if (records <= FEW_RECORDS || view.bytesOfGaps(build, need) > FEW_GAP_BYTES) {
      return addSide(new Edition(context, build, need));
    }
    // Reading up to twice as much costs a follower less than waiting for an edition of its own.
    joined =
        use(
            side ->
                !side.edition.hasPack
                    && side.edition.leftOut().isEmpty()
                    && side.edition.meets(need)
                    && recordsAfter(side.edition.from, view) <= 2 * records);
    if (joined != null) {
      return joined;
    }
    long earlier = Math.max(0, need.after() - (view.end() - need.after()) / 4);
    boolean addsLittle = 2 * recordsAfter(earlier, view) <= 3 * records;
    return addSide(new Edition(context, build, Need.allAfter(addsLittle ? earlier : need.after())));
  }

  /**
   * The same for a follower that is reading a pack. What an edition has before its need is in that
   * pack, and would only stand before the new entries.
   */
  @Nullable Edition beside(Need need) {
    Edition joined = use(side -> takesNewcomers(side, need) && wastesLittle(side.edition, need));
    return joined != null ? joined : addSide(new Edition(context, build, need));
  }

  /**
   * One that leaves out most of what a follower has had, and nothing else. Those who come from one
   * node have read the same segments, and so a crowd of them needs few.
   */
  @Nullable Edition without(Variants had, Predicate<Edition> fits) {
    return use(
        side ->
            2 * side.edition.leftOut().size() > had.size()
                && !side.edition.isClosed()
                && fits.test(side.edition)
                && had.containsAll(side.edition.leftOut()));
  }

  private int recordsAfter(long record, View view) {
    return context.shelf().sequences(build, record, view.end(), COUNTED_RECORDS).size();
  }

  private boolean isJoinable(Side side, Need need) {
    Edition edition = side.edition;
    boolean isYoung = context.nowMs() - side.sinceMs < JOINABLE_MS || !edition.state().isWhole();
    return takesNewcomers(side, need) && (isYoung || wastesLittle(edition, need));
  }

  private static boolean takesNewcomers(Side side, Need need) {
    return !side.edition.hasPack
        && side.edition.leftOut().isEmpty()
        && !side.isSuperseded
        && side.edition.meets(need);
  }

  /** The size of an edition that is still being written tells nothing. */
  private static boolean wastesLittle(Edition edition, Need need) {
    return edition.from == need.after()
        || (edition.state().isWhole() && edition.bytes() < JOINABLE_BYTES);
  }

  private @Nullable Edition use(Predicate<Side> fits) {
    for (Side side : sides) {
      if (fits.test(side)) {
        side.usedAtMs = context.nowMs();
        return side.edition;
      }
    }
    return null;
  }

  /** Returns null if there is no place for it. */
  @Nullable Edition addSide(Edition edition) {
    if (sides.size() == MAX_SIDE_EDITIONS) {
      sides.stream()
          .filter(side -> side.edition.state().isWhole())
          .min(firstToGo())
          .ifPresent(side -> side.edition.close());
      sides.removeIf(side -> side.edition.isClosed());
    }
    if (sides.size() == MAX_SIDE_EDITIONS) {
      return null;
    }
    sides.add(new Side(edition, context.nowMs()));
    return edition;
  }

  /** Of those that are being downloaded the youngest, so that a slow reader gets to an end. */
  private Comparator<Side> firstToGo() {
    long dearSinceMs = context.nowMs() - DEAR_MS;
    return Comparator.comparing((Side side) -> side.edition.isDownloaded())
        .thenComparing(
            side ->
                !side.edition.isDownloaded()
                    && !side.edition.hasPack
                    && side.edition.bytes() > JOINABLE_BYTES
                    && side.sinceMs > dearSinceMs)
        .thenComparingLong(side -> side.edition.isDownloaded() ? -side.sinceMs : side.usedAtMs);
  }

  List<Edition> all() {
    List<Edition> all = new ArrayList<>();
    sides.forEach(side -> all.add(side.edition));
    Edition pack = current;
    if (pack != null) {
      all.add(pack);
    }
    return all;
  }

  /** Drops what is broken, and the side editions that nobody reads or that have grown long. */
  void prune() {
    for (Side side : sides) {
      boolean isLong = side.edition.bytes() > LONG_BYTES && side.edition.state().isWhole();
      boolean isIdle = context.nowMs() - side.usedAtMs > IDLE_MS;
      if (context.nowMs() - side.sinceMs > KEEP_MS
          && (isIdle || isLong)
          && !side.edition.isDownloaded()) {
        side.edition.close();
      }
    }
    sides.removeIf(side -> side.edition.isClosed());
    Edition pack = current;
    if (pack != null && pack.isClosed()) {
      current = null;
    }
    List<Edition> all = all();
    heapBytes = all.stream().mapToLong(Edition::heapBytes).sum();
    fileBytes = all.stream().mapToLong(Edition::bytes).sum();
  }

  void close() {
    all().forEach(Edition::close);
    prune();
  }
}
