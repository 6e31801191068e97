package fleetwarm.app.tiering;

import fleetwarm.claims.ClaimSource;
import fleetwarm.claims.Ledger;
import fleetwarm.claims.Ticket;
import fleetwarm.claims.Verdict;
import fleetwarm.codec.MalformedException;
import fleetwarm.optimizer.Optimizer;
import fleetwarm.runtime.claims.ClaimKinds;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Modules;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The one way in and out for optimized code. Code goes in only while the ledger says that all of
 * its claims hold and watches them, and it goes out inside the very change that breaks one.
 */
final class Gate {
  private final Ledger<Modules> ledger;
  private final IdentityHashMap<ClaimSource, Ledger.Table> tables = new IdentityHashMap<>();

  /** Units with a candidate that may go in now, or whose code has just gone. */
  private final ArrayDeque<Unit> due = new ArrayDeque<>();

  private final Tally tally;

  Gate(Modules modules, Tally tally, CpuClock clock) {
    this.ledger = new Ledger<>(modules, new ClaimKinds(), clock);
    this.tally = tally;
  }

  Ledger<Modules> ledger() {
    return ledger;
  }

  @Nullable Unit nextDue() {
    return due.poll();
  }

  boolean hasDue() {
    return !due.isEmpty();
  }

  /** Takes code that was compiled here. */
  void admit(Unit unit, Payload payload, Optimizer.Result result) {
    Candidate candidate = new Candidate(this, unit, null);
    candidate.payload = payload;
    enter(candidate, ledger.submit(result.claims(), candidate));
    fill(unit);
  }

  /** Installs the first of a unit's candidates and offers whose claims hold, if it has no code. */
  void fill(Unit unit) {
    int next = 0;
    while (unit.installed == null && (next < unit.candidates.size() || !unit.offers.isEmpty())) {
      if (next == unit.candidates.size()) {
        admit(unit, unit.offers.remove(0));
      } else if (unit.candidates.get(next).ticket().verdict() == Verdict.HOLDS) {
        install(unit.candidates.get(next));
      } else {
        next++;
      }
    }
  }

  /** Withdraws a unit's draft if the cache has code that holds here and has seen as much. */
  void reviewDraft(Unit unit) {
    Draft draft = unit.draft;
    for (int next = 0; draft != null && draft.isPending(); ) {
      if (next < unit.candidates.size()) {
        Candidate candidate = unit.candidates.get(next++);
        if (candidate.offer != null
            && candidate.ticket().verdict() == Verdict.HOLDS
            && Payload.revision(candidate.offer.payload()) >= draft.payload.revision()) {
          draft.withdraw();
        }
      } else if (unit.offers.isEmpty()) {
        return;
      } else {
        admit(unit, unit.offers.remove(0));
      }
    }
    unit.draft = null;
  }

  private void admit(Unit unit, Offer offer) {
    Ledger.Table table = tables.get(offer.claims());
    if (table == null) {
      table = ledger.open(offer.claims());
      tables.put(offer.claims(), table);
    }
    Candidate candidate = new Candidate(this, unit, offer);
    enter(candidate, ledger.submit(table, offer.parts(), candidate));
  }

  private void enter(Candidate candidate, Ticket<Modules> ticket) {
    candidate.setTicket(ticket);
    candidate.unit.candidates.add(candidate);
    if (ticket.verdict() == Verdict.BROKEN) {
      drop(candidate, null);
    } else {
      setWaiting(candidate, ticket.verdict() == Verdict.NOT_YET);
    }
  }

  private void install(Candidate candidate) {
    Unit unit = candidate.unit;
    Offer offer = candidate.offer;
    LinkedCode linked;
    try {
      Payload payload =
          offer == null ? Objects.requireNonNull(candidate.payload) : Payload.read(offer.payload());
      if (payload.code().loopPc() != unit.loopPc) {
        throw new MalformedException("the code is for another entry point");
      }
      candidate.payload = payload;
      linked = new LinkedCode(unit.routine(), payload.code());
    } catch (MalformedException | LinkException e) {
      drop(candidate, Tally.MALFORMED);
      return;
    }
    linked.tieringState = candidate;
    candidate.linked = linked;
    unit.installed = candidate;
    if (unit.loopPc == Code.CALL_ENTRY) {
      unit.routine().code = linked;
    } else {
      unit.routine().jumpsUntilAttention = 0;
    }
    setWaiting(candidate, false);
    if (offer != null) {
      unit.queued = false;
      tally.installedFromCache++;
      tally.claimsCovered += candidate.ticket().claimCount();
      offer.report(true);
    }
  }

  /** The last claim that a candidate waited for has come true. */
  void wake(Candidate candidate) {
    setWaiting(candidate, false);
    schedule(candidate.unit);
  }

  /**
   * Refuses a candidate, or discards it if it is installed. It never comes back.
   *
   * @param problem null if a claim broke
   */
  void drop(Candidate candidate, @Nullable String problem) {
    Unit unit = candidate.unit;
    LinkedCode linked = candidate.linked;
    candidate.problem = problem;
    unit.candidates.remove(candidate);
    unit.lastFailure = candidate;
    setWaiting(candidate, false);
    if (linked != null) {
      linked.valid = false;
      candidate.linked = null;
      unit.installed = null;
      unit.heat = 0;
      if (unit.loopPc == Code.CALL_ENTRY) {
        unit.routine().code = null;
      }
      tally.invalidated++;
      if (problem == null && !unit.isUnsteady()) {
        unit.brokenClaims++;
        unit.revision += unit.isUnsteady() ? 1 : 0;
      }
      schedule(unit);
    } else if (candidate.offer != null) {
      tally.refuse(problem != null ? problem : reason(candidate.ticket()));
    } else if (problem != null) {
      unit.uncompilable = true;
    }
    if (candidate.offer != null && (linked == null || problem != null)) {
      candidate.offer.report(false);
    }
    candidate.payload = null;
    candidate.ticket().release();
  }

  private static String reason(Ticket<Modules> ticket) {
    return ticket.malformed() ? Tally.MALFORMED : ticket.broken().get(0).getClass().getSimpleName();
  }

  /**
   * Has the gate look at a unit in its next slice, or when the unit next runs if that is sooner.
   */
  void schedule(Unit unit) {
    if (unit.installed == null && (!unit.candidates.isEmpty() || !unit.offers.isEmpty())) {
      due.add(unit);
    }
    unit.askForAttention();
  }

  private void setWaiting(Candidate candidate, boolean waiting) {
    if (candidate.offer != null && candidate.waiting != waiting) {
      candidate.waiting = waiting;
      tally.waiting += waiting ? 1 : -1;
    }
  }
}
