package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import java.util.Arrays;

/**
 * Takes one chain's claims and parts into a {@link Catalog}, and turns the chain's numbers into the
 * catalog's. While the catalog holds nothing but this chain the two are the same, so a boot pack is
 * never hashed. It belongs to one thread at a time.
 */
final class Numbering {
  private final Catalog catalog;
  private final long budgetBytes;
  private final Indexes claims = new Indexes();
  private final Indexes parts = new Indexes();
  private boolean alone = true;

  /** Adds nothing that would take the catalog past {@code budgetBytes}. */
  Numbering(Catalog catalog, long budgetBytes) {
    this.catalog = catalog;
    this.budgetBytes = budgetBytes;
  }

  int claimCount() {
    return claims.count;
  }

  int partCount() {
    return parts.count;
  }

  /** Takes the next claims and parts of the chain, in the form of {@link Catalog#append}. */
  void add(ByteReader section, int[] spans, int[][] added) {
    synchronized (catalog) {
      alone =
          alone
              && catalog.claimCount() == claims.count
              && catalog.partCount() == parts.count
              && catalog.append(section, spans, added, budgetBytes);
      if (alone) {
        claims.addSame(spans.length / 2);
        parts.addSame(added.length);
        return;
      }
      for (int i = 0; i < spans.length; i += 2) {
        ByteReader claim = new ByteReader(section.buffer(), spans[i], spans[i + 1]);
        claims.add(catalog.internClaim(claim, budgetBytes));
      }
      for (int[] part : added) {
        parts.add(claims.translate(part) ? catalog.internPart(part, budgetBytes) : Catalog.LEFT);
      }
    }
  }

  /** Turns numbers of parts into the catalog's, in place. Returns false if it lacks one of them. */
  boolean translateParts(int[] numbers) {
    return alone || parts.translate(numbers);
  }

  /** The catalog's index for each number. A chain may be endless, so only so many are kept. */
  private final class Indexes {
    int count;
    private int same;
    private int[] others = new int[0];

    void addSame(int more) {
      count += more;
      same = count;
    }

    void add(int index) {
      int at = count++ - same;
      if (at == others.length && at < budgetBytes / Catalog.ITEM_BYTES) {
        others = Arrays.copyOf(others, 2 * at + 16);
      }
      if (at < others.length) {
        others[at] = index;
      }
    }

    boolean translate(int[] numbers) {
      for (int i = 0; i < numbers.length; i++) {
        int at = numbers[i] - same;
        if (at >= others.length || (at >= 0 && others[at] == Catalog.LEFT)) {
          return false;
        }
        numbers[i] = at < 0 ? numbers[i] : others[at];
      }
      return true;
    }
  }
}
