package fleetwarm.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The received entries that the caller relies on, and that no majority is known to have. They are
 * looked into only while {@code save} waits or a seeded share is owed. Any thread may call it.
 */
final class Borrowed {
  /** In a crowd that all owe a share, one more instance sets to work in about this time. */
  private static final int SPACING_MS = 500;

  record Loan(String routine, long variant) {}

  private final Map<String, Loan> loans = new LinkedHashMap<>();
  private final double lot = Chance.RANDOM.nextDouble();
  private long settled;
  private int savers;
  private int crowd = 1;
  private boolean owesShare;
  private long owedSinceNs;

  synchronized void add(String routine, long variant) {
    loans.put(routine, new Loan(routine, variant));
  }

  synchronized @Nullable Loan of(String routine) {
    return loans.get(routine);
  }

  /** A later publish of its routine is saved, so its entry may be lost. */
  @SuppressWarnings("ReferenceEquality") // An equal loan that was made since still stands.
  synchronized void drop(@Nullable Loan loan) {
    if (loan != null && loans.get(loan.routine()) == loan) {
      loans.remove(loan.routine());
    }
  }

  synchronized int size() {
    return loans.size();
  }

  synchronized long settled() {
    return settled;
  }

  synchronized void countSaver(int change) {
    savers += change;
  }

  synchronized void crowd(int instances) {
    crowd = instances;
  }

  /** How long until they should be looked into. Meanwhile another instance may store the share. */
  synchronized int waitMs(boolean isShareOwed) {
    owedSinceNs = owesShare ? owedSinceNs : System.nanoTime();
    owesShare = isShareOwed;
    if (loans.isEmpty() || (savers == 0 && !owesShare)) {
      return Integer.MAX_VALUE;
    }
    long turnMs = (long) (lot * (crowd - 1) * SPACING_MS);
    return savers > 0 ? 0 : Clock.msUntil(owedSinceNs + turnMs * 1_000_000);
  }

  synchronized List<Loan> first(int most) {
    List<Loan> first = new ArrayList<>();
    for (Loan loan : loans.values()) {
      if (first.size() == most) {
        break;
      }
      first.add(loan);
    }
    return first;
  }

  /** A majority has its entry. */
  synchronized void settle(Loan loan) {
    settled++;
    if (isCurrent(loan)) {
      loans.remove(loan.routine());
    }
  }

  /** Lets the others go first. */
  synchronized void putLast(Loan loan) {
    if (isCurrent(loan)) {
      loans.remove(loan.routine());
      loans.put(loan.routine(), loan);
    }
  }

  private boolean isCurrent(Loan loan) {
    Loan current = loans.get(loan.routine());
    return current != null && current.variant() == loan.variant();
  }
}
