package fleetwarm.node.serve;

import fleetwarm.protocol.Repair;

/**
 * What must outlast a node of one cohort's seeding. It is stored as one number that only grows, so
 * the highest that any node has written counts.
 *
 * @param count how many rounds have begun, unless it has leapt to {@link #firstFor} a request
 * @param bar once a seeder is done, the lack that instances must exceed
 * @param losses until then, how many seeders were replaced
 * @param deaths how many of those had ended without a word
 */
record Round(int count, boolean isDone, int bar, int losses, int deaths) {
  static final Round NONE = open(0, 0, 0);

  /** What the final note of a seeder with {@code --seed} stands for. */
  static final Round SEEDED_AHEAD = done(1, 0);

  private static final int REQUEST_SHIFT = Integer.SIZE - 2 - Repair.REQUEST_BITS;
  private static final int LOSS_BITS = 16;
  private static final int MOST_LOSSES = Short.MAX_VALUE;

  static Round open(int count, int losses, int deaths) {
    return new Round(count, false, 0, Math.min(losses, MOST_LOSSES), Math.min(deaths, MOST_LOSSES));
  }

  static Round done(int count, int bar) {
    return new Round(count, true, bar, 0, 0);
  }

  /** The count of the round that meets a {@link Repair#request}. Those in between are skipped. */
  static int firstFor(int request) {
    return request << REQUEST_SHIFT;
  }

  /** The latest request that this round or an earlier one is for. */
  int request() {
    return requestOf(count);
  }

  static int requestOf(int count) {
    return count >> REQUEST_SHIFT;
  }

  static Round of(long number) {
    int stage = (int) (number >>> Integer.SIZE);
    int rest = (int) number;
    return stage % 2 == 1
        ? done(stage / 2, rest)
        : open(stage / 2, rest & MOST_LOSSES, rest >>> LOSS_BITS);
  }

  Round orLater(Round other) {
    return other.number() > number() ? other : this;
  }

  long number() {
    long stage = 2L * count + (isDone ? 1 : 0);
    return (stage << Integer.SIZE) | (isDone ? bar : (deaths << LOSS_BITS) | losses);
  }
}
