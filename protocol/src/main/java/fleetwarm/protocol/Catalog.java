package fleetwarm.protocol;

import fleetwarm.codec.Blocks;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.HeapMemory;
import fleetwarm.codec.Ints;
import fleetwarm.codec.Lookup;
import fleetwarm.codec.Memory;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The distinct claims and parts that one client has received, numbered from 0. An index keeps its
 * meaning for the catalog's life, so a verdict can be remembered under it. Any thread may read it.
 * A {@link Numbering} makes it grow, and holds its lock meanwhile.
 */
public final class Catalog {
  /** In place of an index: there was no room. */
  static final int LEFT = -1;

  /** What a claim or a part takes beside its content, in tables that are half empty. */
  static final int ITEM_BYTES = 56;

  // A claim's row has its block, offset and length, and a part's its block and size.
  private static final int CLAIM_WORDS = 3;
  private static final int PART_WORDS = 2;

  private final Memory memory;
  private final Blocks blocks;

  // Tables are filled before the counts admit to it.
  private final Ints claimRows;
  private final Ints partRows;
  private volatile int claimCount;
  private volatile int partCount;
  private volatile long heldBytes;

  // Nothing is hashed until a second chain comes.
  private @Nullable ClaimLookup claimLookup;
  private @Nullable PartLookup partLookup;

  /** A catalog on the heap. */
  public Catalog() {
    this(new HeapMemory());
  }

  public Catalog(Memory memory) {
    this.memory = memory;
    blocks = memory.newBlocks();
    claimRows = memory.newInts();
    partRows = memory.newInts();
  }

  public int claimCount() {
    return claimCount;
  }

  public int partCount() {
    return partCount;
  }

  /** An estimate of the memory that it holds. */
  public long heldBytes() {
    return heldBytes;
  }

  /** The indexes of a part's claims. The caller must not change the array. */
  public int[] part(int index) {
    return blocks.readInts(partRows.get(PART_WORDS * Objects.checkIndex(index, partCount)));
  }

  /** The number of a part's claims. */
  public int partSize(int index) {
    return partRows.get(PART_WORDS * Objects.checkIndex(index, partCount) + 1);
  }

  /** A new reader over exactly one claim's bytes. */
  public ByteReader claim(int index) {
    int row = CLAIM_WORDS * Objects.checkIndex(index, claimCount);
    return blocks.read(claimRows.get(row), claimRows.get(row + 1), claimRows.get(row + 2));
  }

  /**
   * Appends claims and parts that are known to be new, unless they would pass the budget. It keeps
   * the parts' arrays.
   *
   * @param spans an offset into {@code section} and a length for each claim
   */
  boolean append(ByteReader section, int[] spans, int[][] parts, long budgetBytes) {
    int claims = spans.length / 2;
    long bytes = heldBytes + (claims == 0 ? 0 : section.remaining());
    for (int[] part : parts) {
      bytes += (long) Integer.BYTES * part.length;
    }
    bytes += (long) ITEM_BYTES * (claims + parts.length);
    if (bytes > budgetBytes || memory.isFull()) {
      return false;
    }
    int block = claims == 0 ? Blocks.NONE : blocks.put(section);
    int[] rows = new int[CLAIM_WORDS * claims];
    for (int i = 0; i < claims; i++) {
      rows[CLAIM_WORDS * i] = block;
      rows[CLAIM_WORDS * i + 1] = spans[2 * i];
      rows[CLAIM_WORDS * i + 2] = spans[2 * i + 1];
    }
    claimRows.setAll(CLAIM_WORDS * claimCount, rows);
    rows = new int[PART_WORDS * parts.length];
    for (int i = 0; i < parts.length; i++) {
      rows[PART_WORDS * i] = blocks.put(parts[i]);
      rows[PART_WORDS * i + 1] = parts[i].length;
    }
    partRows.setAll(PART_WORDS * partCount, rows);
    int claimEnd = claimCount + claims;
    int partEnd = partCount + parts.length;
    claimCount = claimEnd;
    partCount = partEnd;
    heldBytes = bytes;
    return true;
  }

  /** Returns the index of a claim that may be here already, or {@link #LEFT}. */
  int internClaim(ByteReader claim, long budgetBytes) {
    ClaimLookup lookup = claimLookup == null ? new ClaimLookup() : claimLookup;
    claimLookup = lookup;
    while (lookup.size() < claimCount) {
      lookup.add(claim(lookup.size()).hashOfRest());
    }
    int index = lookup.find(claim.hashOfRest(), claim);
    if (index != Lookup.ABSENT) {
      return index;
    }
    int[] span = {0, claim.remaining()};
    return append(claim, span, new int[0][], budgetBytes) ? claimCount - 1 : LEFT;
  }

  /** Returns the index of a part that may be here already, or {@link #LEFT}. */
  int internPart(int[] claims, long budgetBytes) {
    PartLookup lookup = partLookup == null ? new PartLookup() : partLookup;
    partLookup = lookup;
    while (lookup.size() < partCount) {
      lookup.add(Arrays.hashCode(part(lookup.size())));
    }
    int index = lookup.find(Arrays.hashCode(claims), claims);
    if (index != Lookup.ABSENT) {
      return index;
    }
    ByteReader noClaims = new ByteReader(new byte[0]);
    return append(noClaims, new int[0], new int[][] {claims}, budgetBytes) ? partCount - 1 : LEFT;
  }

  private final class ClaimLookup extends Lookup<ByteReader> {
    ClaimLookup() {
      super(memory);
    }

    @Override
    protected boolean has(int index, ByteReader content) {
      return claim(index).hasSameRest(content);
    }
  }

  private final class PartLookup extends Lookup<int[]> {
    PartLookup() {
      super(memory);
    }

    @Override
    protected boolean has(int index, int[] content) {
      return Arrays.equals(part(index), content);
    }
  }
}
