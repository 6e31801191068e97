package fleetwarm.claims;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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
  // The bitwise "and" of some states is the worst of them.
  private static final byte UNSEEN = 0b000;
  private static final byte BROKEN = 0b001;
  private static final byte NOT_YET = 0b011;
  private static final byte HOLDS = 0b111;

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
  private static long signature(int claimIndex) {
    return 1L << (claimIndex >>> 6);
  }

  private static long signature(int[] claims) {
    long signature = 0;
    for (int at = 0; at < claims.length && signature != -1; at++) {
      signature |= signature(claims[at]);
    }
    return signature;
  }

  private Part admitPart(int index) {
    int[] claims = origin.part(index);
    int state = worstState(claims, states);
    if (state == UNSEEN) {
      admitClaims(claims);
      state = worstState(claims, states);
    }
    Part part = new Part(claims, signature(claims), verdictOf(state));
    if (index >= parts.length) {
      parts = Arrays.copyOf(parts, Math.max(index + 1, parts.length * 2));
    }
    parts[index] = part;
    if (part.verdict == Verdict.NOT_YET) {
      advance(part);
    }
    return part;
  }

  /** Calls nothing, so that the host compiles this loop over all references early and cheaply. */
  private static int worstState(int[] claims, byte[] states) {
    int worst = HOLDS;
    for (int claim : claims) {
      if (claim >= states.length) {
        return UNSEEN;
      }
      worst &= states[claim];
    }
    return worst;
  }

  private void admitClaims(int[] claims) {
    for (int index : claims) {
      if (index >= states.length || states[index] == UNSEEN) {
        admitClaim(index);
      }
    }
  }

  private void admitClaim(int index) {
    // The origin vouches for the index before anything grows to its size.
    Cell<W> cell = new Cell<>(this, index, origin.claim(index));
    if (index >= states.length) {
      states = Arrays.copyOf(states, Math.max(index + 1, states.length * 2));
      cells.addAll(Collections.nCopies(states.length - cells.size(), null));
    }
    cells.set(index, cell);
    claimCount++;
    states[index] = stateOf(cell.check(world));
  }

  private void sweep(long brokenSignature) {
    for (Part part : parts) {
      if (part != null
          && (part.signature & brokenSignature) != 0
          && part.verdict != Verdict.BROKEN
          && worstState(part.claims, states) == BROKEN) {
        part.become(Verdict.BROKEN);
      }
    }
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

  private static Verdict verdictOf(int state) {
    return state == HOLDS ? Verdict.HOLDS : state == NOT_YET ? Verdict.NOT_YET : Verdict.BROKEN;
  }
}
