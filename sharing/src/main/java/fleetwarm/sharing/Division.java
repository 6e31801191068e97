package fleetwarm.sharing;

import java.util.BitSet;
import java.util.Random;

/**
 * Lets the seeders of a build divide their work, so that one too many costs the cache and its
 * followers next to nothing. It remembers for which routines others have published, by hashes. Any
 * thread may call it. See journal/choosing-seeders.md.
 *
 * <p>The feed does not say of which cohort and round an entry is, so the low bits of its hotness
 * do.
 */
public final class Division {
  /** A seeder's first entries always go out: they are its hottest, and a small service's all. */
  static final int ALWAYS_PUBLISHED = 256;

  private static final int TAG_BITS = 10;
  private static final int TAG_MASK = (1 << TAG_BITS) - 1;
  private static final int LAST_PLACE = (Integer.MAX_VALUE >> TAG_BITS) - 1;
  private static final int HASH_BITS = 20;
  private static final int SPREAD = 1024;

  /** In company, a hot method's rank is multiplied by a number from this on, of 16. */
  private static final int LEAST_FACTOR = 4;

  /** Added to a rank before, so that the very first methods are put off too. */
  private static final int LEAST_RANK = 64;

  private final Random random = new Random();
  private final boolean divides;
  private final BitSet ofAnyCohort = new BitSet();

  /** Only of this round, as a seeder is there to improve on earlier ones. */
  private final BitSet ofThisCohort = new BitSet();

  private int tag;

  /** Only a successor keeps what is in its pack. Others keep what comes after that. */
  private boolean keepsOthers;

  private int published;

  /** Unless it {@code divides}, a seeder publishes all: somebody may wait for just its code. */
  public Division(String cohort, boolean divides) {
    this.divides = divides;
    tag = hash(cohort) & TAG_MASK;
  }

  /**
   * For a seeder that the nodes have chosen.
   *
   * @param goesOn whether it replaces a seeder of the same round, whose entries are to stay
   */
  public Division(String cohort, int roundTag, boolean goesOn) {
    divides = true;
    tag = (hash(cohort) ^ roundTag) & TAG_MASK;
    keepsOthers = goesOn;
  }

  /**
   * Its entries from now on may be made from a boot's profiles, so no successor is to keep them.
   */
  public synchronized void disown() {
    tag ^= TAG_MASK;
  }

  /** For an entry that is to stand at this place in a pack, from 0. It is below an int's limit. */
  public synchronized long hotness(int place) {
    return ((long) (LAST_PLACE - Math.min(place, LAST_PLACE)) << TAG_BITS) | tag;
  }

  /**
   * Tells whether this seeder's first code for a routine is of use. Code for a method that hardly
   * runs is as good in one cohort as in another. Of 6,000 routines, one in 170 is mistaken for
   * another that has an entry.
   */
  public synchronized boolean isWanted(String routine, boolean anyCodeWillDo) {
    return published < ALWAYS_PUBLISHED
        || !(anyCodeWillDo ? ofAnyCohort : ofThisCohort).get(hash(routine));
  }

  /** Whether other seeders are known to compile the same methods. */
  public synchronized boolean hasCompany() {
    return !ofAnyCohort.isEmpty();
  }

  /** Whether any of them has published code for a routine, of whatever cohort. */
  public synchronized boolean isTaken(String routine) {
    return ofAnyCohort.get(hash(routine));
  }

  /**
   * A higher rank for a hot method, drawn so that each seeder takes other ones first. None waits
   * long for a seeder that is slow or dead. See journal/sharing-the-hot-list.md.
   */
  public int rankInCompany(int rank) {
    return (rank + LEAST_RANK) * (LEAST_FACTOR + random.nextInt(16));
  }

  /**
   * Which of so many methods in a queue to take next, from 0. Seeders that all took the first would
   * each compile what the others are compiling.
   */
  public synchronized int next(int queued) {
    return ofAnyCohort.isEmpty() ? 0 : random.nextInt(Math.min(queued, SPREAD));
  }

  /** Counts one of this seeder's own entries. */
  public synchronized void countPublished() {
    published++;
  }

  /** For a build that was retired. */
  public synchronized void forget() {
    ofAnyCohort.clear();
    ofThisCohort.clear();
  }

  synchronized void saw(String routine, long hotness) {
    if (divides) {
      ofAnyCohort.set(hash(routine));
      if (keepsOthers && (hotness & TAG_MASK) == tag) {
        ofThisCohort.set(hash(routine));
      }
    }
  }

  synchronized void packEnds() {
    keepsOthers = true;
  }

  private static int hash(String text) {
    return (text.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - HASH_BITS);
  }
}
