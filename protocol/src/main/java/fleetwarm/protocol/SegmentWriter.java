package fleetwarm.protocol;

import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.zip.Deflater;

/**
 * Writes one chain of segments: a pack, and then the feed that continues it. Each distinct claim,
 * part and variant stands once in the chain. Equal calls give equal chains, so nodes that hold the
 * same entries can continue each other's packs. It belongs to one thread at a time.
 */
public final class SegmentWriter {
  /** Small enough to be usable early and to lose little when a download breaks. */
  private static final int TARGET_BYTES = 384 << 10;

  /** How hard segments are compressed. Their chain is the same for each. */
  public enum Effort {
    /** A quarter of the time, and twice as large. */
    NONE(Deflater.NO_COMPRESSION),
    /** Two thirds of the time, and 6% larger. */
    QUICK(Deflater.BEST_SPEED),
    /** Level 6 takes twice as long for 3% less; see journal/a-companys-load.md. */
    FULL(4);

    private final int level;

    Effort(int level) {
      this.level = level;
    }
  }

  private static final long PART_HEAP_BYTES = 128;
  private static final long VARIANT_HEAP_BYTES = 64;

  private final Hash fingerprint;
  private int deflateLevel;
  private final ClaimTable claimIndexes = new ClaimTable();
  private final Map<Hash, Integer> partIndexes = new HashMap<>();
  private final Set<Long> variants = new HashSet<>();
  private final List<Segment> finished = new ArrayList<>();
  private Section claims = new Section();
  private Section parts = new Section();
  private Section entries = new Section();
  private long chain;
  private long history;

  public SegmentWriter(Hash fingerprint) {
    this(fingerprint, Effort.FULL.level);
  }

  SegmentWriter(Hash fingerprint, int deflateLevel) {
    this.fingerprint = fingerprint;
    this.deflateLevel = deflateLevel;
  }

  /**
   * Goes on after a segment whose writer is gone. The reader starts a new catalog, and chain values
   * still stand for all that came before.
   */
  public static SegmentWriter after(Hash fingerprint, long chain) {
    SegmentWriter writer = new SegmentWriter(fingerprint);
    writer.history = chain;
    return writer;
  }

  /**
   * Appends an entry, unless the chain holds its variant already. Add hotter routines first, and a
   * routine's best variant first.
   *
   * @param chunks gives a chunk's bytes; it is asked for a part only once
   * @throws MalformedException if the entry is of another build, or names a part that is none; the
   *     writer stays usable
   */
  public void add(Entry entry, Function<Hash, byte[]> chunks) {
    Label label = entry.label();
    if (!label.fingerprint().equals(fingerprint)) {
      throw new MalformedException("the entry " + entry + " is of another build");
    }
    long variant = entry.variant();
    if (variants.contains(variant)) {
      return;
    }
    int[] indexes = new int[entry.parts().size()];
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = partIndex(entry.parts().get(i), chunks);
    }
    byte[] code = chunks.apply(entry.code());
    ByteWriter out = entries.next().string(label.routine()).unsigned(label.hotness());
    writeIndexes(out.unsigned(label.publisher()).unsigned(variant).bytes(code), indexes);
    variants.add(variant);
    cutAt(TARGET_BYTES);
  }

  /** Holds for the next segments. */
  public void compressWith(Effort effort) {
    deflateLevel = effort.level;
  }

  /** Returns the segments for all that was added since the last call; none if nothing was. */
  public List<Segment> flush() {
    cutAt(1);
    List<Segment> segments = List.copyOf(finished);
    finished.clear();
    return segments;
  }

  /** An estimate of the heap that its tables hold. */
  public long heapBytes() {
    return claimIndexes.heapBytes()
        + PART_HEAP_BYTES * partIndexes.size()
        + VARIANT_HEAP_BYTES * variants.size();
  }

  private int partIndex(Hash part, Function<Hash, byte[]> chunks) {
    Integer known = partIndexes.get(part);
    if (known != null) {
      return known;
    }
    List<byte[]> members = PartChunk.decode(chunks.apply(part));
    int[] indexes = new int[members.size()];
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = claimIndex(members.get(i));
    }
    writeIndexes(parts.next(), indexes);
    int index = partIndexes.size();
    partIndexes.put(part, index);
    cutAt(TARGET_BYTES);
    return index;
  }

  private int claimIndex(byte[] claim) {
    int next = claimIndexes.size();
    int index = claimIndexes.intern(claim);
    if (index == next) {
      claims.next().bytes(claim);
    }
    return index;
  }

  /** Neighbours tend to have been defined together, so differences are small and repeat. */
  private static void writeIndexes(ByteWriter out, int[] indexes) {
    out.unsigned(indexes.length);
    int previous = 0;
    for (int index : indexes) {
      out.signed(index - previous);
      previous = index;
    }
  }

  private void cutAt(int bytes) {
    if (claims.out.size() + parts.out.size() + entries.out.size() < bytes) {
      return;
    }
    ByteWriter plain = claims.appendTo(new ByteWriter());
    int claimBytes = plain.size();
    entries.appendTo(parts.appendTo(plain));
    Segment segment =
        Segment.of(fingerprint, chain, history, plain.toByteArray(), claimBytes, deflateLevel);
    finished.add(segment);
    chain = segment.chain();
    history = chain;
    claims = new Section();
    parts = new Section();
    entries = new Section();
  }

  /** Items that will stand behind their count. */
  private static final class Section {
    private final ByteWriter out = new ByteWriter();
    private int count;

    ByteWriter next() {
      count++;
      return out;
    }

    ByteWriter appendTo(ByteWriter target) {
      return target.unsigned(count).raw(out.toByteArray());
    }
  }
}
