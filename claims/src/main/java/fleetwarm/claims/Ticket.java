package fleetwarm.claims;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows the verdict on the claims of one piece of code, until it breaks or is released. */
public final class Ticket<W> {
  final Book<W> book;
  private final int[] partIndexes;
  private Verdict verdict = Verdict.NOT_YET;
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
    int count = 0;
    for (Part part : parts()) {
      count += part.claims.length;
    }
    return count;
  }

  /** All its claims, each once. */
  public List<Claim<W>> claims() {
    return select(null);
  }

  /** All its claims that are broken now. */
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

  /** Finds the first verdict, and joins the holders of its parts unless that is final. */
  void join() {
    for (int index : partIndexes) {
      Part part = read(index);
      if (part == null || part.verdict == Verdict.BROKEN) {
        verdict = Verdict.BROKEN;
        return;
      }
      part.addHolder(this);
      if (part.verdict == Verdict.NOT_YET) {
        waitingParts++;
      }
    }
    if (waitingParts == 0) {
      verdict = Verdict.HOLDS;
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

  void partBecame(Verdict next) {
    if (isLive() && (next == Verdict.BROKEN || --waitingParts == 0)) {
      verdict = next;
      if (listener != null) {
        book.ledger.addNews(this, next);
      }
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
      owner.broken();
    }
  }

  /** Reads all parts, checking those that {@link #join} did not reach. */
  List<Part> readParts() {
    List<Part> parts = new ArrayList<>(partIndexes.length);
    for (int index : partIndexes) {
      Part part = read(index);
      if (part != null) {
        parts.add(part);
      }
    }
    return parts;
  }

  private List<Part> parts() {
    return verdict == Verdict.BROKEN ? book.ledger.checkRest(this) : readParts();
  }

  private @Nullable Part read(int partIndex) {
    try {
      return book.part(partIndex);
    } catch (RuntimeException e) {
      flaw = new MalformedClaim<>(e);
      return null;
    }
  }

  /** The claims with one verdict, or all of them for null. */
  private List<Claim<W>> select(@Nullable Verdict wanted) {
    List<Claim<W>> found = new ArrayList<>();
    BitSet seen = new BitSet();
    for (Part part : parts()) {
      if (wanted != null && part.verdict != wanted) {
        continue;
      }
      for (int claim : part.claims) {
        if ((wanted == null || book.verdict(claim) == wanted) && !seen.get(claim)) {
          seen.set(claim);
          found.add(book.claim(claim));
        }
      }
    }
    if (flaw != null && wanted != Verdict.NOT_YET) {
      found.add(flaw);
    }
    return found;
  }
}
