package fleetwarm.claims;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts on the claims and parts of one table, kept up to date as facts change. A claim that
 * holds and watches nothing is <em>final</em>, and so is a part of such claims. Each is one byte.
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
 *
 * <p>Where claims are {@linkplain Ledger#ofLastingClaims lasting}, those behind the one that a part
 * waits for are left unchecked, and no sweep is needed.
 */
final class Book<W> {
  // The bitwise "and" of some states is the worst of them.
  private static final byte UNSEEN = 0b0000;
  private static final byte BROKEN = 0b0001;
  private static final byte NOT_YET = 0b0011;
  private static final byte HOLDS = 0b0111;
  private static final byte FINAL = 0b1111;

  final Ledger<W> ledger;
  final boolean lasting;
  final Origin<W> origin;
  private final W world;
  private final List<Cell<W>> stale = new ArrayList<>();
  private final ArrayDeque<Ticket<W>> resuming = new ArrayDeque<>();

  /** The claims that are checked and not final. */
  private final Sparse<Cell<W>> cells = new Sparse<>();

  /** The parts whose verdict can still change. */
  private final Sparse<Part> parts = new Sparse<>();

  private byte[] states = new byte[0];

  /** Final or broken. For all other parts it says unseen. */
  private byte[] partStates = new byte[0];

  private int claimCount;

  /** Still set after an error has cut {@link #settle} short. */
  private boolean settling;

  Book(Ledger<W> ledger, W world, Origin<W> origin, boolean lasting) {
    this.ledger = ledger;
    this.world = world;
    this.origin = origin;
    this.lasting = lasting;
  }

  /** The number of distinct claims that have been checked. */
  int claimCount() {
    return claimCount;
  }

  /** Returns a part, and checks it if it is new. Throws what the origin throws for a bad index. */
  Part part(int index) {
    Part part = knownPart(index);
    return part != null ? part : admitPart(index);
  }

  /** Returns null for a part that has not been checked. */
  @Nullable Part knownPart(int index) {
    int state = index >= 0 && index < partStates.length ? partStates[index] : UNSEEN;
    return state == FINAL ? Part.FINAL : state == BROKEN ? Part.BROKEN : parts.get(index);
  }

  /** Decodes a claim again if it is final. Throws what the origin throws for a bad index. */
  Claim<W> claim(int index) {
    Cell<W> cell = cells.get(index);
    return cell != null ? cell.claim : origin.claim(index);
  }

  /** Returns null for a claim that has not been checked. */
  @Nullable Verdict verdict(int claimIndex) {
    int state = claimIndex >= 0 && claimIndex < states.length ? states[claimIndex] : UNSEEN;
    return state == UNSEEN ? null : verdictOf(state);
  }

  void addStale(Cell<W> cell) {
    if (stale.isEmpty()) {
      ledger.addUnsettled(this);
    }
    stale.add(cell);
  }

  /** While settling: has a ticket go on to its next part. */
  void resume(Ticket<W> ticket) {
    resuming.add(ticket);
  }

  /**
   * Checks the stale claims again, and passes their new verdicts on to parts and tickets. After an
   * error it can start over: that loses no break, though a ticket that waited may wait for good.
   */
  void settle() {
    long unswept = settling ? -1 : 0;
    settling = true;
    // A check may itself change a fact, which makes the list longer.
    for (int checked = 0, woken = 0; checked < stale.size(); ) {
      long brokenSignature = unswept;
      while (checked < stale.size()) {
        brokenSignature |= checkAgain(stale.get(checked++));
      }
      if (brokenSignature != 0 && !lasting) {
        sweep(brokenSignature);
      }
      while (woken < checked) {
        wakeWaiters(stale.get(woken++));
      }
      while (!resuming.isEmpty()) {
        resuming.remove().resume();
      }
    }
    stale.clear();
    settling = false;
  }

  /** Returns the claim's signature if it has broken, and otherwise 0. */
  private long checkAgain(Cell<W> cell) {
    cell.stale = false;
    byte before = states[cell.index];
    // A cell is not kept if it is final, or if the heap ran out in its first check.
    if (before == BROKEN || cells.get(cell.index) != cell) {
      return 0;
    }
    byte after;
    try {
      after = check(cell);
    } catch (VirtualMachineError passing) {
      throw passing;
    } catch (Throwable e) { // It would stop each later round at this claim.
      cell.claim = new MalformedClaim<>(new IllegalStateException(e));
      after = BROKEN;
    }
    after = before == HOLDS && after == NOT_YET ? BROKEN : after;
    states[cell.index] = after;
    if (after == FINAL) {
      cells.remove(cell.index);
    }
    return after == BROKEN ? signature(cell.index) : 0;
  }

  private byte check(Cell<W> cell) {
    Verdict verdict = cell.check(world);
    if (verdict == Verdict.HOLDS) {
      return cell.watches && !lasting ? HOLDS : FINAL;
    }
    return verdict == Verdict.NOT_YET ? NOT_YET : BROKEN;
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
      state = admitClaims(claims);
    }
    partStates = covering(partStates, index);
    if (state == FINAL || state == BROKEN) {
      partStates[index] = (byte) state;
      return state == FINAL ? Part.FINAL : Part.BROKEN;
    }
    Part part = new Part(index, claims, lasting ? 0 : signature(claims), verdictOf(state));
    parts.add(index, part);
    if (state == NOT_YET) {
      advance(part);
    }
    return part;
  }

  /** Calls nothing, so that the host compiles this loop over all references early and cheaply. */
  private static int worstState(int[] claims, byte[] states) {
    int worst = FINAL;
    for (int claim : claims) {
      if (claim >= states.length) {
        return UNSEEN;
      }
      worst &= states[claim];
    }
    return worst;
  }

  /** Returns the worst state of those that it has looked at. */
  private int admitClaims(int[] claims) {
    int worst = FINAL;
    for (int at = 0; at < claims.length && (worst == FINAL || !lasting); at++) {
      int index = claims[at];
      int state = index < states.length ? states[index] : UNSEEN;
      worst &= state == UNSEEN ? admitClaim(index) : state;
    }
    return worst;
  }

  private int admitClaim(int index) {
    // The origin vouches for the index before anything grows to its size.
    Cell<W> cell = new Cell<>(this, index, origin.claim(index));
    states = covering(states, index);
    byte state = check(cell);
    if (state != FINAL) {
      cells.add(index, cell);
    }
    states[index] = state;
    claimCount++;
    return state;
  }

  private void sweep(long brokenSignature) {
    for (Object[] page : parts.pages()) {
      for (int i = 0; page != null && i < page.length; i++) {
        if (page[i] instanceof Part part
            && (part.signature & brokenSignature) != 0
            && worstState(part.claims, states) == BROKEN) {
          moveOn(part, BROKEN);
        }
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
      part.nextWaiter = null;
      if (part.verdict == Verdict.NOT_YET) {
        advance(part);
      }
      part = next;
    }
  }

  /** Chains a waiting part to its next claim that does not hold, or finds that there is none. */
  private void advance(Part part) {
    int[] claims = part.claims;
    for (int at = part.cursor; at < claims.length; at++) {
      int index = claims[at];
      int state;
      try {
        state = index < states.length ? states[index] : UNSEEN;
        state = state == UNSEEN ? admitClaim(index) : state;
      } catch (RuntimeException badIndex) {
        parts.remove(part.index); // Each later ticket finds the flaw for itself.
        part.become(Verdict.BROKEN, badIndex);
        return;
      }
      if (state == BROKEN) {
        moveOn(part, BROKEN);
        return;
      } else if (state == NOT_YET) {
        Cell<W> cell = Objects.requireNonNull(cells.get(index));
        part.cursor = at;
        part.nextWaiter = cell.waiters;
        cell.waiters = part;
        return;
      }
    }
    moveOn(part, worstState(claims, states));
  }

  private void moveOn(Part part, int state) {
    // A sweep must find the part until all its holders know.
    part.become(verdictOf(state), null);
    if (state != HOLDS) {
      partStates[part.index] = (byte) state;
      parts.remove(part.index);
    }
  }

  private static byte[] covering(byte[] states, int index) {
    return index < states.length
        ? states
        : Arrays.copyOf(states, Math.max(index + 1, states.length + states.length / 2));
  }

  private static Verdict verdictOf(int state) {
    return state == BROKEN ? Verdict.BROKEN : state == NOT_YET ? Verdict.NOT_YET : Verdict.HOLDS;
  }
}
