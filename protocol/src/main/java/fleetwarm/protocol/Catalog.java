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

  private final Memory memory;
  private final Blocks blocks;

  // Tables are filled before the counts admit to it.
  private final Ints claimBlocks;
  private final Ints claimSpans;
  private final Ints partBlocks;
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
    claimBlocks = memory.newInts();
    claimSpans = memory.newInts();
    partBlocks = memory.newInts();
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
    return blocks.readInts(partBlocks.get(Objects.checkIndex(index, partCount)));
  }

  /** The number of a part's claims. */
  public int partSize(int index) {
    return blocks.size(partBlocks.get(Objects.checkIndex(index, partCount))) / Integer.BYTES;
  }

  /** A new reader over exactly one claim's bytes. */
  public ByteReader claim(int index) {
    int block = claimBlocks.get(Objects.checkIndex(index, claimCount));
    return blocks.read(block, claimSpans.get(2 * index), claimSpans.get(2 * index + 1));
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
    if (bytes > budgetBytes) {
      return false;
    }
    if (claims > 0) {
      int[] sameBlock = new int[claims];
      Arrays.fill(sameBlock, blocks.put(section));
      claimBlocks.setAll(claimCount, sameBlock);
      claimSpans.setAll(2 * claimCount, spans);
    }
    int[] ownBlocks = new int[parts.length];
    for (int i = 0; i < parts.length; i++) {
      ownBlocks[i] = blocks.put(parts[i]);
    }
    partBlocks.setAll(partCount, ownBlocks);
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
