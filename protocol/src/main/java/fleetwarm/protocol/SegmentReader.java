package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads one build's segments in the order of their chain, without hashing or copying a claim. It
 * belongs to one thread at a time.
 */
public final class SegmentReader {
  /** No writer puts more claims, parts or entries in a segment; it bounds a reader's memory. */
  private static final int MAX_ITEMS = 1 << 20;

  private final Hash fingerprint;
  private Catalog catalog = new Catalog();
  private long chain;

  public SegmentReader(Hash fingerprint) {
    this.fingerprint = fingerprint;
  }

  /** The {@link Segment#chain} of the last segment read, or 0. */
  public long chain() {
    return chain;
  }

  /**
   * Returns a segment's entries. One that starts a chain starts a new catalog.
   *
   * @throws MalformedException if the segment is of another build, out of order or damaged; the
   *     reader is then as it was before
   */
  public List<Received> read(Segment segment) {
    if (!segment.fingerprint().equals(fingerprint)) {
      throw new MalformedException("a segment is of another build, " + segment.fingerprint());
    }
    if (segment.previous() != 0 && segment.previous() != chain) {
      throw new MalformedException("a segment does not continue the one before it");
    }
    Catalog target = segment.previous() == 0 ? new Catalog() : catalog;
    Segment.Inflated sections = segment.inflate();
    long[] spans = readSpans(new ByteReader(sections.claims()));

    ByteReader in = new ByteReader(sections.entries());
    int[][] parts = new int[count(in)][];
    for (int i = 0; i < parts.length; i++) {
      parts[i] = readIndexes(in, target.claimCount() + spans.length);
    }
    List<Received> entries = new ArrayList<>();
    for (int left = count(in); left > 0; left--) {
      entries.add(new Received(target, target.partCount() + parts.length, sections.entries(), in));
    }
    in.expectEnd();

    target.addClaims(sections.claims(), spans);
    target.addParts(parts);
    catalog = target;
    chain = segment.chain();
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

  private static long[] readSpans(ByteReader in) {
    long[] spans = new long[count(in)];
    for (int i = 0; i < spans.length; i++) {
      int length = in.count();
      spans[i] = (long) in.skip(length) << 32 | length;
    }
    in.expectEnd();
    return spans;
  }

  private static int count(ByteReader in) {
    return Limits.check("a count in a segment", in.count(), MAX_ITEMS);
  }
}
