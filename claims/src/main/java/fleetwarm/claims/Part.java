package fleetwarm.claims;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One distinct part of a book: its verdict, and the tickets that share it. */
final class Part {
  private static final Ticket<?>[] NO_HOLDERS = {};

  /** Stands for every part that holds for good. It has no holders. */
  static final Part FINAL = new Part(-1, new int[0], 0, Verdict.HOLDS);

  /** Stands for every part that is broken. It has no holders. */
  static final Part BROKEN = new Part(-1, new int[0], 0, Verdict.BROKEN);

  final int index;

  /** The indexes of its claims. */
  final int[] claims;

  /** The union of its claims' signature bits. */
  final long signature;

  Verdict verdict;

  /** While it waits: the position of the claim that it waits for. All before that one hold. */
  int cursor;

  @Nullable Part nextWaiter;

  private Ticket<?>[] holders = NO_HOLDERS;
  private int holderCount;

  Part(int index, int[] claims, long signature, Verdict verdict) {
    this.index = index;
    this.claims = claims;
    this.signature = signature;
    this.verdict = verdict;
  }

  void addHolder(Ticket<?> ticket) {
    if (holderCount == holders.length) {
      makeRoom();
    }
    holders[holderCount++] = ticket;
  }

  /** Moves to a later verdict, and passes it on, with the reason if a claim could not be read. */
  void become(Verdict next, @Nullable RuntimeException flaw) {
    verdict = next;
    for (int i = 0; i < holderCount; i++) {
      holders[i].partBecame(next, flaw);
    }
    if (next == Verdict.BROKEN) {
      holders = NO_HOLDERS;
      holderCount = 0;
    }
  }

  /** Finished tickets leave only here, so that releasing or breaking one touches no part. */
  private void makeRoom() {
    int kept = 0;
    for (int i = 0; i < holderCount; i++) {
      if (holders[i].isLive()) {
        holders[kept++] = holders[i];
      }
    }
    Arrays.fill(holders, kept, holderCount, null);
    holders = Arrays.copyOf(holders, kept * 2 + 4);
    holderCount = kept;
  }
}
