package fleetwarm.node.replica;

import fleetwarm.node.replica.PeerMessage.LogPage;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.LastingRevocations;
import fleetwarm.node.store.LogRecord;
import fleetwarm.node.store.StandIns;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Hash;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a peer's log has named, and that this node has yet to copy. It keeps them by
 * build, so that a read of one build need not wait for the entries of another.
 */
final class Backlog {
  /** No more of the log is read while so many entries are waiting. */
  private static final int MAX_NAMES = 65_536;

  /**
   * So many of a build's first entries are copied in the log's order, which has its traits before
   * its code. Only they tell that the code is of a revoked release.
   */
  private static final int HEAD_NAMES = 32;

  /** A page of the log. */
  static final class Page {
    final Position end;

    /** What copying all up to here completes; null if the log went further. */
    final @Nullable Round round;

    /** The last listing that had ended before this page was read. */
    private final @Nullable Round before;

    private int left;

    private Page(Position end, @Nullable Round round, @Nullable Round before) {
      this.end = end;
      this.round = round;
      this.before = before;
    }
  }

  /** An entry that a page names, in a record whose number is at most {@code sequence}. */
  record Wanted(BuildId build, Hash name, long sequence, Page page) {}

  private final Store store;
  private final Deque<Page> pages = new ArrayDeque<>();
  private final Map<Hash, Deque<Wanted>> byBuild = new LinkedHashMap<>();
  private @Nullable Round listing;
  private int size;

  Backlog(Store store) {
    this.store = store;
  }

  /** Takes the next page, and raises the epochs that it names. */
  void add(LogPage read, Round round, RandomGenerator random) {
    Page page = new Page(read.end(), read.isLast() ? round : null, listing);
    Map<Hash, List<Wanted>> lacking = new LinkedHashMap<>();
    long sequence = read.end().sequence() - read.records().size();
    for (LogRecord record : read.records()) {
      store.raiseEpoch(record.build());
      sequence++;
      for (Hash name : record.names()) {
        Wanted wanted = new Wanted(record.build(), name, sequence, page);
        if (lacks(wanted)) {
          lacking
              .computeIfAbsent(record.build().fingerprint(), first -> new ArrayList<>())
              .add(wanted);
        }
      }
    }
    lacking.forEach(
        (build, its) -> {
          stagger(its.subList(Math.min(its.size(), headLeft(build)), its.size()), random);
          byBuild.computeIfAbsent(build, first -> new ArrayDeque<>()).addAll(its);

          page.left += its.size();
        });
    size += page.left;
    pages.add(page);
    listing = read.isLast() ? round : listing;
  }

  private int headLeft(Hash build) {
    return (int) Math.max(0, HEAD_NAMES - store.build(build).entries());
  }

  /**
   * Pullers that each begin at another place seldom fetch the same entry. It rotates the first
   * half, the next quarter and so on, so that the latest entries stay last; see {@link Origins}.
   */
  private static void stagger(List<Wanted> wanted, RandomGenerator random) {
    for (int from = 0, size; (size = (wanted.size() - from) / 2) > 1; from += size) {
      Collections.rotate(wanted.subList(from, from + size), random.nextInt(size));
    }
  }

  /** The last page that was read; null if all that was read has been copied. */
  @Nullable Page last() {
    return pages.peekLast();
  }

  boolean isFull() {
    return size >= MAX_NAMES;
  }

  /** Removes the first page if all of it has been copied. */
  @Nullable Page takeCopied() {
    return !pages.isEmpty() && pages.getFirst().left == 0 ? pages.removeFirst() : null;
  }

  /** The builds that may be lacking entries. */
  Set<Hash> builds() {
    return Collections.unmodifiableSet(byBuild.keySet());
  }

  /** The last pull that has read the names up to the end of the log, copied or not. */
  @Nullable Round listing() {
    return listing;
  }

  /** The last such pull of which this node has all that belongs to the build. */
  @Nullable Round roundFor(Hash build) {
    List<Wanted> oldest = lacking(build, 1);
    return oldest.isEmpty() ? listing : oldest.get(0).page().before;
  }

  /** Those that have waited longest first. */
  List<Hash> oldestFirst() {
    return sorted(Comparator.comparingLong(its -> its.getFirst().sequence()));
  }

  /** Those that lack least first. */
  List<Hash> shortestFirst() {
    return sorted(Comparator.comparingInt(Deque::size));
  }

  private List<Hash> sorted(Comparator<Deque<Wanted>> order) {
    return byBuild.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(order))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A build's first entries that the store lacks. It forgets those before them. */
  List<Wanted> lacking(Hash build, int limit) {
    return lacking(build, limit, Set.of());
  }

  /** The same, but those that are under way come only if there are not enough others. */
  List<Wanted> lacking(Hash build, int limit, Set<Hash> underWay) {
    Set<Hash> taken = headLeft(build) > 0 ? Set.of() : underWay;
    List<Wanted> found = new ArrayList<>();
    int free = 0;
    Deque<Wanted> its = byBuild.get(build);
    if (its != null) {
      while (free < limit && !its.isEmpty()) {
        Wanted next = its.removeFirst();
        if (lacks(next)) {
          found.add(next);
          free += taken.contains(next.name()) ? 0 : 1;
        } else {
          next.page().left--;
          size--;
        }
      }
      for (int i = found.size() - 1; i >= 0; i--) {
        its.addFirst(found.get(i));
      }
      if (its.isEmpty()) {
        byBuild.remove(build);
      }
    }
    if (found.size() > limit) {
      found.sort(Comparator.comparing(wanted -> taken.contains(wanted.name())));
      found.subList(limit, found.size()).clear();
    }
    return found;
  }

  /**
   * A read waits only for the entries of its own build, and must know whether that build's release
   * is revoked. So a stand-in's revocation is stored as soon as its name is read.
   */
  private boolean lacks(Wanted wanted) {
    Hash fingerprint = wanted.build().fingerprint();
    boolean isCurrent = store.isCurrent(wanted.build());
    if (!isCurrent || StandIns.include(fingerprint)) {
      LastingRevocations.takeByName(fingerprint, wanted.name(), store);
    }
    return isCurrent && !store.hasEntry(wanted.build(), wanted.name());
  }

  void clear() {
    pages.clear();
    byBuild.clear();
    listing = null;
    size = 0;
  }
}
