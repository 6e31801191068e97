package fleetwarm.node.serve;

import fleetwarm.codec.MalformedException;
import fleetwarm.node.replica.View;
import fleetwarm.node.store.BuildId;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.SealedSegment;
import fleetwarm.protocol.Segment;
import fleetwarm.protocol.SegmentWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One chain of segments, compressed and sealed once for all its readers. It starts either with a
 * pack, or in the middle of the log for followers who come from another node. It goes on with every
 * later entry. One thread at a time extends it, and any thread may read it.
 */
final class Edition {
  private static final long MAX_PACK_BYTES = 48 << 20;
  private static final int ENTRIES_PER_SIZE_CHECK = 8_192;

  /**
   * The chain at one instant.
   *
   * @param covered the last record of the log that it accounts for
   * @param position the bookmark of a follower that has read all of it
   */
  record State(List<SharedSegment> segments, long covered, byte[] position, long extendedAtMs) {}

  /** The record after which it starts; 0 if it starts with a pack. */
  final long from;

  final long bornAtMs;
  long usedAtMs;

  private final Workshop shop;
  private final BuildId build;
  private final SegmentWriter writer;
  private final List<SharedSegment> segments = new ArrayList<>();
  private final Map<Long, Integer> lengthAtChain = new ConcurrentHashMap<>(Map.of(0L, 0));
  private long bytes;
  private volatile State state;

  Edition(Workshop shop, BuildId build, long from) {
    this.shop = shop;
    this.build = build;
    this.from = from;
    writer = new SegmentWriter(build.fingerprint());
    bornAtMs = shop.nowMs();
    usedAtMs = bornAtMs;
    state = new State(List.of(), from, new byte[0], bornAtMs);
  }

  /** The names must have been chosen from all of the view. The coldest may not fit. */
  static Edition ofPack(Workshop shop, BuildId build, List<Hash> names, View view) {
    Edition edition = new Edition(shop, build, 0);
    for (int i = 0; i < names.size() && edition.bytes < MAX_PACK_BYTES; ) {
      int end = Math.min(names.size(), i + ENTRIES_PER_SIZE_CHECK);
      edition.append(names.subList(i, end));
      i = end;
    }
    edition.show(view);
    return edition;
  }

  void extendTo(View view) {
    long covered = state.covered();
    if (view.end() < covered) {
      return;
    }
    if (view.end() > covered && shop.shelf().build(build.fingerprint()).lastSequence() > covered) {
      append(shop.shelf().namesBetween(build, covered, view.end()));
    }
    show(view);
  }

  private void append(List<Hash> names) {
    for (Hash name : names) {
      Entry entry = shop.shelf().entry(build, name);
      if (entry != null) {
        add(entry);
      }
    }
    for (Segment segment : writer.flush()) {
      SealedSegment sealed = new SealedSegment(shop.sealer(), segment);
      segments.add(new SharedSegment(sealed));
      lengthAtChain.put(sealed.chain(), segments.size());
      bytes += sealed.bytes();
    }
  }

  private void add(Entry entry) {
    try {
      writer.add(entry, this::chunk);
    } catch (MalformedException leftOut) {
      // It names code as a part, so no instance could use it; or its build has just been retired.
    }
  }

  private byte[] chunk(Hash hash) {
    byte[] chunk = shop.shelf().chunk(build, hash);
    if (chunk == null) {
      throw new MalformedException("the chunk " + hash + " is gone");
    }
    return chunk;
  }

  private void show(View view) {
    List<SharedSegment> shown = state.segments();
    state =
        new State(
            shown.size() == segments.size() ? shown : List.copyOf(segments),
            view.end(),
            view.position(),
            shop.nowMs());
  }

  State state() {
    return state;
  }

  boolean knows(long chain) {
    return lengthAtChain.containsKey(chain);
  }

  /** What a follower with this chain has yet to read; all, if the chain is of another edition. */
  List<SharedSegment> after(long chain, State at) {
    Integer read = lengthAtChain.get(chain);
    int size = at.segments().size();
    return at.segments().subList(read == null || read > size ? 0 : read, size);
  }

  long bytes() {
    return bytes;
  }

  /**
   * An estimate of the heap that it holds: the segments under each key, and the writer's tables.
   */
  long weight() {
    return bytes * shop.sealer().keys() + writer.heapBytes();
  }
}
