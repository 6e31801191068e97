package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.MalformedException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads one build's segments in the order of their chain, into a {@link Catalog}. It belongs to one
 * thread at a time.
 */
public final class SegmentReader {
  /** No writer puts more claims, parts or entries in a segment; it bounds a reader's memory. */
  private static final int MAX_ITEMS = 1 << 20;

  private final Hash fingerprint;
  private final Catalog catalog;
  private final long budgetBytes;
  private Numbering numbering;

  /** Weak, so that an idle feed holds no buffer of a pack's size. */
  private WeakReference<byte[]> spare = new WeakReference<>(null);

  private long chain;
  private List<String> left = new ArrayList<>();

  /** A reader with a catalog of its own, of any size. */
  public SegmentReader(Hash fingerprint) {
    this(fingerprint, new Catalog(), Long.MAX_VALUE);
  }

  /** A reader that leaves out the entries whose claims would take the catalog past a budget. */
  public SegmentReader(Hash fingerprint, Catalog catalog, long budgetBytes) {
    this.fingerprint = fingerprint;
    this.catalog = catalog;
    this.budgetBytes = budgetBytes;
    numbering = new Numbering(catalog, budgetBytes);
  }

  /** The routine of each entry that it has left out since the last call. */
  public List<String> takeLeft() {
    List<String> taken = left;
    left = new ArrayList<>();
    return taken;
  }

  /** The {@link Segment#chain} of the last segment read, or 0. */
  public long chain() {
    return chain;
  }

  /** Gives its chain up for one that leaves these variants out. */
  public void leaveChain(Variants had) {
    chain = had.chain();
  }

  /**
   * Returns a segment's entries. A new chain may start at any time.
   *
   * @throws MalformedException if the segment is of another build, out of order or damaged; the
   *     reader is then as it was before
   */
  public List<Received> read(Segment segment) {
    return read(segment, /* lend= */ false);
  }

  /**
   * The same.
   *
   * @param lend whether the entries' code need only last until the next call, which spares a copy
   */
  public List<Received> read(Segment segment, boolean lend) {
    if (!segment.fingerprint().equals(fingerprint)) {
      throw new MalformedException("a segment is of another build, " + segment.fingerprint());
    }
    if (segment.previous() != 0 && segment.previous() != chain) {
      throw new MalformedException("a segment does not continue the one before it");
    }
    Numbering target = segment.previous() == 0 ? new Numbering(catalog, budgetBytes) : numbering;
    Segment.Inflated sections = inflate(segment);
    int[] spans = readSpans(sections.claims());

    ByteReader in = sections.entries();
    int[][] parts = new int[count(in)][];
    for (int i = 0; i < parts.length; i++) {
      parts[i] = readIndexes(in, target.claimCount() + spans.length / 2);
    }
    Received[] all = new Received[count(in)];
    for (int i = 0; i < all.length; i++) {
      all[i] = new Received(catalog, target.partCount() + parts.length, in, lend);
    }
    in.expectEnd();

    chain = 0; // If the heap runs out halfway, the next segment must start a chain.
    target.add(sections.claims(), spans, parts);
    numbering = target;
    chain = segment.chain();
    List<Received> entries = new ArrayList<>(all.length);
    for (Received entry : all) {
      if (target.translateParts(entry.parts())) {
        entries.add(entry);
      } else {
        left.add(entry.routine());
      }
    }
    return entries;
  }

  static int[] readIndexes(ByteReader in, int limit) {
    int[] indexes = new int[count(in)];
    long index = 0;
    for (int i = 0; i < indexes.length; i++) {
      index += in.signed();
      if (index < 0 || index >= limit) {
        throw new MalformedException("the index " + index + " is not in the catalog");
      }
      indexes[i] = (int) index;
    }
    return indexes;
  }

  private Segment.Inflated inflate(Segment segment) {
    byte[] known = spare.get();
    Segment.Inflated sections = segment.inflate(known == null ? new byte[0] : known);
    spare = new WeakReference<>(sections.buffer());
    return sections;
  }

  /** An offset and a length for each claim. */
  private static int[] readSpans(ByteReader in) {
    int[] spans = new int[2 * count(in)];
    for (int i = 0; i < spans.length; i += 2) {
      int length = in.count();
      spans[i] = in.skip(length);
      spans[i + 1] = length;
    }
    in.expectEnd();
    return spans;
  }

  private static int count(ByteReader in) {
    return Limits.check("a count in a segment", in.count(), MAX_ITEMS);
  }
}
