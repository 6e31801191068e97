package fleetwarm.sharing;

import fleetwarm.claims.ClaimSource;
import fleetwarm.codec.Blocks;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.Ints;
import fleetwarm.codec.Memory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The received entries: for each a row of words, known by its number, and its bytes until they are
 * dropped. A routine's entries are chained, the highest grade first and then by arrival.
 */
final class Stock {
  /** Ends a chain. */
  static final int NONE = 0;

  // An entry's standing.
  /** It may be installed, or is installed under a slot. */
  static final int OPEN = 0;

  /** It is the code of a routine at rest. */
  static final int RESTING = 1;

  /** It is kept out for a claim, until the routine is no longer wanted. */
  static final int REFUTED = 2;

  /** It is kept out for good. */
  static final int BANNED = 3;

  // An entry's words.
  private static final int NEXT = 0;
  private static final int ROUTINE = 1;
  private static final int STANDING = 2;
  private static final int GRADE = 3;
  private static final int VARIANT_HIGH = 4;
  private static final int VARIANT_LOW = 5;
  private static final int PAYLOAD = 6;
  private static final int PARTS = 7;
  private static final int SOURCE = 8;
  private static final int SERIAL = 9;
  private static final int WORDS = 10;

  /** Less than this is not worth moving entries for. */
  private static final long UNTIDY_BYTES = 8 << 20;

  private final Budget budget;
  private final Blocks blocks;
  private final Ints words;
  private final Ints firsts;
  private final List<ClaimSource> sources = new ArrayList<>();
  private int rows = NONE + 1;
  private int firstFreeRow = NONE;
  private int serial;
  private long heldBytes;
  private long freedBytes;

  /** {@code blocks} are those that the inbox fills. */
  Stock(Memory memory, Blocks blocks, Budget budget) {
    this.budget = budget;
    this.blocks = blocks;
    words = memory.newInts();
    firsts = memory.newInts();
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Takes over an arrival's payload and parts, which the inbox has counted in. */
  int add(int routine, Inbox.Arrival arrival) {
    int before = NONE;
    int after = first(routine);
    while (after != NONE && grade(after) >= arrival.grade) {
      before = after;
      after = next(after);
    }
    int source = sources.indexOf(arrival.claims);
    if (source < 0) {
      source = sources.size();
      sources.add(arrival.claims);
    }
    int[] row = new int[WORDS];
    row[NEXT] = after;
    row[ROUTINE] = routine;
    row[GRADE] = arrival.grade;
    row[VARIANT_HIGH] = (int) (arrival.variant >>> Integer.SIZE);
    row[VARIANT_LOW] = (int) arrival.variant;
    row[PAYLOAD] = arrival.payload;
    row[PARTS] = arrival.parts;
    row[SOURCE] = source;
    row[SERIAL] = serial++;
    int entry = firstFreeRow == NONE ? rows : firstFreeRow;
    int nextFreeRow = next(entry);
    firsts.set(routine, first(routine)); // If that runs out of memory, no row is left unchained.
    words.setAll(WORDS * entry, row);
    firstFreeRow = nextFreeRow;
    rows = Math.max(rows, entry + 1);
    link(routine, before, entry);
    heldBytes += arrival.bytes;
    return entry;
  }

  /** Frees the payload and parts of an arrival that is not added. */
  void decline(Inbox.Arrival arrival) {
    free(arrival.payload, arrival.parts, arrival.bytes);
  }

  int first(int routine) {
    return firsts.get(routine);
  }

  int next(int entry) {
    return get(entry, NEXT);
  }

  /** Tells whether a variant is here, or kept out. */
  boolean knows(int routine, long variant) {
    for (int entry = first(routine); entry != NONE; entry = next(entry)) {
      if (variant(entry) == variant) {
        return true;
      }
    }
    return false;
  }

  /** The number of a routine's entries that are not kept out. */
  int countUsable(int routine) {
    int count = 0;
    for (int entry = first(routine); entry != NONE; entry = next(entry)) {
      count += isUsable(entry) ? 1 : 0;
    }
    return count;
  }

  boolean isUsable(int entry) {
    return standing(entry) < REFUTED;
  }

  int routine(int entry) {
    return get(entry, ROUTINE);
  }

  int standing(int entry) {
    return get(entry, STANDING);
  }

  /** An entry that is kept out loses its bytes. */
  void setStanding(int entry, int standing) {
    set(entry, STANDING, standing);
    if (standing >= REFUTED) {
      dropBytes(entry);
    }
  }

  int grade(int entry) {
    return get(entry, GRADE);
  }

  long variant(int entry) {
    return (long) get(entry, VARIANT_HIGH) << Integer.SIZE
        | Integer.toUnsignedLong(get(entry, VARIANT_LOW));
  }

  ClaimSource claims(int entry) {
    return sources.get(get(entry, SOURCE));
  }

  boolean hasBytes(int entry) {
    return get(entry, PAYLOAD) != Blocks.NONE;
  }

  ByteReader payload(int entry) {
    return blocks.read(blockOf(entry, PAYLOAD));
  }

  int[] parts(int entry) {
    return blocks.readInts(blockOf(entry, PARTS));
  }

  void dropBytes(int entry) {
    if (hasBytes(entry)) {
      int payload = get(entry, PAYLOAD);
      int parts = get(entry, PARTS);
      long bytes = Budget.bytesOf(blocks.size(payload), blocks.size(parts) / Integer.BYTES);
      set(entry, PAYLOAD, Blocks.NONE);
      heldBytes -= bytes;
      free(payload, parts, bytes);
    }
  }

  /** Forgets an entry. Its number may come to stand for another. */
  void remove(int entry) {
    dropBytes(entry);
    int routine = routine(entry);
    int before = NONE;
    for (int at = first(routine); at != entry; at = next(at)) {
      before = at;
    }
    link(routine, before, next(entry));
    set(entry, NEXT, firstFreeRow);
    firstFreeRow = entry;
  }

  /** The entries that have their bytes, the latest first. */
  int[] latestFirst() {
    long[] keys = new long[rows];
    int count = 0;
    for (int entry = NONE + 1; entry < rows; entry++) {
      if (hasBytes(entry)) {
        keys[count++] = (long) (serial - get(entry, SERIAL)) << Integer.SIZE | entry;
      }
    }
    Arrays.sort(keys, 0, count);
    int[] entries = new int[count];
    for (int i = 0; i < count; i++) {
      entries[i] = (int) keys[i];
    }
    return entries;
  }

  /** Tells whether so much has been freed that {@link #tidy} is worth its time. */
  boolean isUntidy() {
    return freedBytes > Math.max(UNTIDY_BYTES, heldBytes / 2);
  }

  /** Moves the bytes that are left together, so that the memory between them is given back. */
  void tidy() {
    freedBytes = 0;
    for (int entry = NONE + 1; entry < rows; entry++) {
      if (hasBytes(entry)) {
        set(entry, PAYLOAD, blocks.tidy(get(entry, PAYLOAD)));
        set(entry, PARTS, blocks.tidy(get(entry, PARTS)));
      }
    }
  }

  private void free(int payload, int parts, long bytes) {
    blocks.free(payload);
    blocks.free(parts);
    budget.give(bytes);
    freedBytes += bytes;
  }

  private int blockOf(int entry, int word) {
    if (!hasBytes(entry)) {
      throw new IllegalStateException("the entry's bytes have been dropped");
    }
    return get(entry, word);
  }

  private void link(int routine, int before, int entry) {
    if (before == NONE) {
      firsts.set(routine, entry);
    } else {
      set(before, NEXT, entry);
    }
  }

  private int get(int entry, int word) {
    return words.get(WORDS * entry + word);
  }

  private void set(int entry, int word, int value) {
    words.set(WORDS * entry + word, value);
  }
}
