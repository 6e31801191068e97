package fleetwarm.claims;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts on the claims and parts of one table, kept up to date as facts change.
 *
 * <p>There are no edges from a claim to the parts that contain it: they would be as many as the
 * references, and are needed only when a claim breaks. Instead:
 *
 * <ul>
 *   <li>A waiting part is chained to just one claim, its first that does not hold. When that comes
 *       true the part moves on to the next, so it reads each reference once over its whole wait.
 *   <li>When claims break, one sweep over the parts finds those that contain any of them. A 64-bit
 *       signature lets it pass over most parts without reading their claims.
 * </ul>
 */
final class Book<W> {
  // Bits, so that the states of a part's claims can be combined without a branch.
  private static final byte UNSEEN = 0;
  private static final byte HOLDS = 1;
  private static final byte NOT_YET = 2;
  private static final byte BROKEN = 4;

  final Ledger<W> ledger;
  private final W world;
  private final Origin<W> origin;
  private final List<Cell<W>> stale = new ArrayList<>();
  private final List<@Nullable Cell<W>> cells = new ArrayList<>();
  private byte[] states = new byte[0];
  private @Nullable Part[] parts = new Part[0];
  private int claimCount;

  Book(Ledger<W> ledger, W world, Origin<W> origin) {
    this.ledger = ledger;
    this.world = world;
    this.origin = origin;
  }

  /** The number of distinct claims that have been checked. */
  int claimCount() {
    return claimCount;
  }

  /** Returns a part, and checks it if it is new. Throws what the origin throws for a bad index. */
  Part part(int index) {
    Part part = index < parts.length ? parts[index] : null;
    return part != null ? part : admitPart(index);
  }

  /** A claim of a part that {@link #part} has returned. */
  Claim<W> claim(int index) {
    return cell(index).claim;
  }

  Verdict verdict(int claimIndex) {
    return verdictOf(states[claimIndex]);
  }

  void addStale(Cell<W> cell) {
    if (stale.isEmpty()) {
      ledger.addUnsettled(this);
    }
    stale.add(cell);
  }

  /** Checks the stale claims again, and passes their new verdicts on to parts and tickets. */
  void settle() {
    long brokenSignature = 0;
    // A check may itself change a fact, which makes the list longer.
    for (int i = 0; i < stale.size(); i++) {
      Cell<W> cell = stale.get(i);
      cell.stale = false;
      byte before = states[cell.index];
      if (before != BROKEN) {
        byte after = stateOf(cell.check(world));
        if (after == BROKEN || (before == HOLDS && after != HOLDS)) {
          after = BROKEN;
          brokenSignature |= signature(cell.index);
        }
        states[cell.index] = after;
      }
    }
    if (brokenSignature != 0) {
      sweep(brokenSignature);
    }
    for (int i = 0; i < stale.size(); i++) {
      wakeWaiters(stale.get(i));
    }
    stale.clear();
  }

  /** One bit for each run of 64 claims. Claims that arrive together have neighbouring indexes. */
  static long signature(int claimIndex) {
    return 1L << (claimIndex >>> 6);
  }

  private Part admitPart(int index) {
    int[] claims = origin.part(index);
    int combined = HOLDS;
    long signature = 0;
    for (int claim : claims) {
      int state = claim < states.length ? states[claim] : UNSEEN;
      combined |= state != UNSEEN ? state : admitClaim(claim);
      signature |= signature(claim);
    }
    Part part = new Part(claims, signature, verdictOf(combined));
    if (index >= parts.length) {
      parts = Arrays.copyOf(parts, Math.max(index + 1, parts.length * 2));
    }
    parts[index] = part;
    if (part.verdict == Verdict.NOT_YET) {
      advance(part);
    }
    return part;
  }

  private byte admitClaim(int index) {
    // The origin vouches for the index before anything grows to its size.
    Cell<W> cell = new Cell<>(this, index, origin.claim(index));
    if (index >= states.length) {
      states = Arrays.copyOf(states, Math.max(index + 1, states.length * 2));
    }
    while (cells.size() <= index) {
      cells.add(null);
    }
    cells.set(index, cell);
    claimCount++;
    byte state = stateOf(cell.check(world));
    states[index] = state;
    return state;
  }

  private void sweep(long brokenSignature) {
    for (Part part : parts) {
      if (part != null
          && (part.signature & brokenSignature) != 0
          && part.verdict != Verdict.BROKEN
          && hasBrokenClaim(part)) {
        part.become(Verdict.BROKEN);
      }
    }
  }

  private boolean hasBrokenClaim(Part part) {
    byte[] known = states;
    for (int claim : part.claims) {
      if (known[claim] == BROKEN) {
        return true;
      }
    }
    return false;
  }

  private void wakeWaiters(Cell<W> cell) {
    if (states[cell.index] == NOT_YET) {
      return;
    }
    Part part = cell.waiters;
    cell.waiters = null;
    while (part != null) {
      Part next = part.nextWaiter;
      if (part.verdict == Verdict.NOT_YET) {
        advance(part);
      }
      part = next;
    }
  }

  /** Chains a waiting part to its next claim that does not hold, or finds that there is none. */
  private void advance(Part part) {
    int[] claims = part.claims;
    byte[] known = states;
    for (int at = part.cursor; at < claims.length; at++) {
      if (known[claims[at]] != HOLDS) {
        Cell<W> cell = cell(claims[at]);
        part.cursor = at;
        part.nextWaiter = cell.waiters;
        cell.waiters = part;
        return;
      }
    }
    part.become(Verdict.HOLDS);
  }

  private Cell<W> cell(int index) {
    return Objects.requireNonNull(cells.get(index));
  }

  private static byte stateOf(Verdict verdict) {
    return verdict == Verdict.HOLDS ? HOLDS : verdict == Verdict.NOT_YET ? NOT_YET : BROKEN;
  }

  private static Verdict verdictOf(int states) {
    return states >= BROKEN ? Verdict.BROKEN : states >= NOT_YET ? Verdict.NOT_YET : Verdict.HOLDS;
  }
}
