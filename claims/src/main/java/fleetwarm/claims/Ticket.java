package fleetwarm.claims;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows the verdict on the claims of one piece of code, until it breaks or is released. */
public final class Ticket<W> {
  final Book<W> book;
  final int[] partIndexes;
  private Verdict verdict = Verdict.NOT_YET;
  private int partsRead;

  /** The first parts, whose claims {@link #join} has counted in passing. */
  private int partsCounted;

  private int claimsCounted;
  private int waitingParts;
  private boolean released;

  /** Null until the ticket has been handed to its owner, and after its release. */
  private @Nullable Listener listener;

  /** Why some part could not be read. */
  private @Nullable Claim<W> flaw;

  Ticket(Book<W> book, int[] partIndexes) {
    this.book = book;
    this.partIndexes = partIndexes;
  }

  /** Broken if any claim is, holds if all do, and otherwise not yet. Stands still once released. */
  public Verdict verdict() {
    return verdict;
  }

  /** The number of distinct claims. The parts of a sealed set have no claim in common. */
  public int claimCount() {
    int count = claimsCounted;
    for (int i = partsCounted; i < partIndexes.length; i++) {
      try {
        count += book.origin.partSize(partIndexes[i]);
      } catch (RuntimeException e) {
        count++; // The flaw stands for it.
      }
    }
    return count;
  }

  /** Whether it holds and can no longer break, so that code needs no ticket to watch over it. */
  public boolean isFinal() {
    if (verdict != Verdict.HOLDS) {
      return false;
    }
    for (int i = 0; i < partIndexes.length && !book.lasting; i++) {
      if (book.knownPart(partIndexes[i]) != Part.FINAL) {
        return false;
      }
    }
    return true;
  }

  /** All its claims, each once. */
  public List<Claim<W>> claims() {
    return select(null);
  }

  /** All its claims that are broken now. Of lasting claims, only those that have been checked. */
  public List<Claim<W>> broken() {
    return select(Verdict.BROKEN);
  }

  /** The first claim that broke or, failing that, the first that waits. Null if all hold. */
  public @Nullable Claim<W> blocker() {
    List<Claim<W>> blockers = broken();
    if (blockers.isEmpty()) {
      blockers = select(Verdict.NOT_YET);
    }
    return blockers.isEmpty() ? null : blockers.get(0);
  }

  /** Whether it is broken by a claim or part that could not be read or checked. */
  public boolean malformed() {
    if (verdict == Verdict.BROKEN) {
      for (Claim<W> claim : broken()) {
        if (claim instanceof MalformedClaim) {
          return true;
        }
      }
    }
    return false;
  }

  /** Ends the watch: the listener is not called again. */
  public void release() {
    released = true;
    listener = null;
  }

  /**
   * Finds the verdict, and joins the holders of the parts that can change it. Of lasting claims it
   * goes no further than the first part that waits.
   */
  void join() {
    while (partsRead < partIndexes.length && (waitingParts == 0 || !book.lasting)) {
      int index = partIndexes[partsRead++];
      Part part = read(index);
      if (part.verdict == Verdict.BROKEN) {
        verdict = Verdict.BROKEN;
        return;
      }
      partsCounted++;
      if (part == Part.FINAL) {
        claimsCounted += book.origin.partSize(index);
      } else {
        claimsCounted += part.claims.length;
        part.addHolder(this);
        waitingParts += part.verdict == Verdict.NOT_YET ? 1 : 0;
      }
    }
    if (waitingParts == 0) {
      verdict = Verdict.HOLDS;
    }
  }

  /** Goes on from the part that it waited for. */
  void resume() {
    if (isLive()) {
      join();
      addNews(verdict);
    }
  }

  void handTo(Listener owner) {
    if (isLive()) {
      listener = owner;
    }
  }

  boolean isLive() {
    return !released && verdict != Verdict.BROKEN;
  }

  void partBecame(Verdict next, @Nullable RuntimeException cause) {
    if (!isLive() || (next == Verdict.HOLDS && --waitingParts > 0)) {
      return;
    }
    if (next == Verdict.HOLDS && partsRead < partIndexes.length) {
      book.resume(this);
    } else {
      flaw = cause == null ? null : new MalformedClaim<>(cause);
      addNews(next); // First, as a ticket that is broken hears no more.
      verdict = next;
    }
  }

  private void addNews(Verdict news) {
    if (listener != null && news != Verdict.NOT_YET) {
      book.ledger.addNews(this, news);
    }
  }

  /** Tells the listener of the verdict. Once it has heard of a break, older news goes unheard. */
  void announce() {
    Listener owner = listener;
    if (owner == null) {
      return;
    }
    if (verdict == Verdict.HOLDS) {
      owner.holds();
    } else {
      listener = null;
      try {
        owner.broken();
      } catch (VirtualMachineError e) {
        listener = released ? null : owner;
        throw e;
      }
    }
  }

  /** Checks the parts that {@link #join} did not reach. */
  void readRest() {
    while (partsRead < partIndexes.length) {
      read(partIndexes[partsRead++]);
    }
  }

  private Part read(int partIndex) {
    try {
      return book.part(partIndex);
    } catch (RuntimeException e) {
      flaw = new MalformedClaim<>(e);
      return Part.BROKEN;
    }
  }

  /** The claims with one verdict, or all of them for null. */
  private List<Claim<W>> select(@Nullable Verdict wanted) {
    if (partsRead < partIndexes.length && !book.lasting) {
      book.ledger.checkRest(this);
    }
    List<Claim<W>> found = new ArrayList<>();
    BitSet seen = new BitSet();
    for (int index : partIndexes) {
      Part part = book.knownPart(index);
      if (wanted == null || (part != null && part.verdict == wanted)) {
        selectFrom(index, wanted, seen, found);
      }
    }
    if (flaw != null && wanted != Verdict.NOT_YET) {
      found.add(flaw);
    }
    return found;
  }

  private void selectFrom(
      int partIndex, @Nullable Verdict wanted, BitSet seen, List<Claim<W>> found) {
    try {
      for (int claim : book.origin.part(partIndex)) {
        if ((wanted == null || book.verdict(claim) == wanted) && !seen.get(claim)) {
          found.add(book.claim(claim));
          seen.set(claim);
        }
      }
    } catch (RuntimeException e) {
      flaw = new MalformedClaim<>(e);
    }
  }
}
