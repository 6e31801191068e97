package fleetwarm.sharing;

import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimSource;
import fleetwarm.claims.Ledger;
import fleetwarm.claims.Ticket;
import fleetwarm.claims.Verdict;
import fleetwarm.codec.MalformedException;
import fleetwarm.sharing.Installer.Outcome;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The one way in and out for optimized code. Code goes in only while the ledger says that all of
 * its claims hold and watches them, and it goes out inside the very change that breaks one.
 */
final class Gate<W> {
  private static final String MALFORMED = "Malformed";

  private final Sharing<W> sharing;
  private final Ledger<W> ledger;
  private final Counts counts;
  private final Map<ClaimSource, Ledger.Table> tables = new HashMap<>();

  /** Slots with a candidate that may go in now. */
  private final ArrayDeque<Slot<W>> due = new ArrayDeque<>();

  Gate(Sharing<W> sharing, Ledger<W> ledger, Counts counts) {
    this.sharing = sharing;
    this.ledger = ledger;
    this.counts = counts;
  }

  @Nullable Slot<W> nextDue() {
    return due.poll();
  }

  boolean hasDue() {
    return !due.isEmpty();
  }

  /** Has a slot filled in the next slice of work, unless its runtime prefers to say when. */
  void offer(Slot<W> slot) {
    Installer<W> installer = slot.installer;
    if (slot.runsEarlyCode() && slot.candidates.get(0).grade > Grade.EARLY) {
      due.add(slot);
    } else if (slot.installed == null
        && !slot.candidates.isEmpty()
        && installer != null
        && installer.offered()) {
      due.add(slot);
    }
  }

  /** Takes code that was compiled here. Tells whether it is installed, or waits for a claim. */
  boolean admit(Slot<W> slot, Compiled<W> code, int grade) {
    Candidate<W> candidate = new Candidate<>(slot, code, grade);
    for (int i = slot.candidates.size() - 1; i >= 0; i--) {
      Candidate<W> earlier = slot.candidates.get(i);
      if (!earlier.isFromCache() && earlier != slot.installed) {
        remove(earlier);
      }
    }
    slot.candidates.add(0, candidate);
    if (check(candidate) && candidate.holds()) {
      if (grade > Grade.EARLY && slot.runsEarlyCode()) {
        dropEarlyCode(slot);
      }
      if (slot.installed == null) {
        install(candidate);
      }
    }
    return slot.candidates.contains(candidate);
  }

  /** Does for a slot what it was due for. */
  void attend(Slot<W> slot) {
    if (!slot.runsEarlyCode()) {
      fill(slot);
    } else if (hasCached(slot, Grade.FULL, true) && slot.installed != null) {
      reportUseless(slot.installed); // So that packs come to leave it out.
      dropEarlyCode(slot);
    }
  }

  /** For good, whether it is installed or stands by. */
  void dropEarlyCode(Slot<W> slot) {
    slot.pastEarly = true;
    slot.installed = null;
    counts.replaced++;
    Objects.requireNonNull(slot.installer).discard();
    for (int i = slot.candidates.size() - 1; i >= 0; i--) {
      if (slot.candidates.get(i).grade == Grade.EARLY) {
        remove(slot.candidates.get(i));
      }
    }
    offer(slot);
  }

  void fill(Slot<W> slot) {
    for (int next = 0; slot.installed == null && next < slot.candidates.size(); ) {
      Candidate<W> candidate = slot.candidates.get(next);
      if (check(candidate) && candidate.holds()) {
        install(candidate);
      }
      next = after(candidate, next);
    }
  }

  /** Tells whether an entry of at least this grade holds here, or if not {@code now}, yet may. */
  boolean hasCached(Slot<W> slot, int grade, boolean now) {
    for (int next = 0; next < slot.candidates.size(); ) {
      Candidate<W> candidate = slot.candidates.get(next);
      if (candidate.isFromCache()
          && candidate.grade >= grade
          && check(candidate)
          && (!now || candidate.holds())) {
        return true;
      }
      next = after(candidate, next);
    }
    return false;
  }

  /** Withdraws a slot's draft if the cache has code that holds here and has seen as much. */
  boolean reviewDraft(Slot<W> slot) {
    Drafts.Ref draft = slot.draft;
    boolean pending = draft != null && draft.parcel.isPending();
    if (draft != null && pending && hasCached(slot, draft.grade, true)) {
      sharing.drafts.withdraw(slot);
    }
    return pending;
  }

  /** The place of the next candidate, whether or not the one that was at {@code at} is gone. */
  private int after(Candidate<W> candidate, int at) {
    List<Candidate<W>> candidates = candidate.slot.candidates;
    return at < candidates.size() && candidates.get(at) == candidate ? at + 1 : at;
  }

  /** Has the ledger check and watch a candidate, once. Returns false if that was its end. */
  private boolean check(Candidate<W> candidate) {
    if (candidate.ticket != null) {
      return true;
    }
    Offer offer = candidate.offer;
    Ticket<W> ticket =
        offer == null
            ? ledger.submit(candidate.local().claims(), candidate.listener())
            : ledger.submit(tableOf(offer.claims()), offer.parts(), candidate.listener());
    candidate.ticket = ticket;
    if (ticket.verdict() == Verdict.BROKEN) {
      refute(candidate);
      return false;
    }
    setWaiting(candidate, ticket.verdict() == Verdict.NOT_YET);
    return true;
  }

  private Ledger.Table tableOf(ClaimSource source) {
    Ledger.Table table = tables.get(source);
    if (table == null) {
      table = ledger.open(source);
      tables.put(source, table);
    }
    return table;
  }

  private void install(Candidate<W> candidate) {
    Slot<W> slot = candidate.slot;
    Outcome outcome;
    try {
      outcome = slot.installer == null ? Outcome.LATER : slot.installer.install(candidate);
    } catch (MalformedException e) {
      outcome = Outcome.MALFORMED;
    }
    if (outcome == Outcome.LATER) {
      setWaiting(candidate, true);
    } else if (outcome == Outcome.REFUSED) {
      refuse(candidate, "ByRuntime", null, "the runtime would not install it");
    } else if (outcome == Outcome.MALFORMED) {
      refuse(candidate, MALFORMED, null, "it was malformed");
    } else {
      accept(candidate, outcome == Outcome.INSTALLED_KEEP_BYTES);
    }
  }

  private void accept(Candidate<W> candidate, boolean keepBytes) {
    candidate.slot.installed = candidate;
    candidate.slot.needed = false;
    candidate.slot.inTurn = false;
    sharing.refiner.installed(candidate);
    setWaiting(candidate, false);
    if (!keepBytes) {
      candidate.local = null;
      sharing.stock.dropBytes(candidate);
    }
    if (candidate.isFromCache()) {
      counts.installedFromCache++;
      counts.claimsCovered += candidate.ticket().claimCount();
      sharing.transport.report(candidate.variant, true);
    }
    if (!candidate.holds()) { // The install itself changed a fact.
      uninstall(candidate.slot);
    }
  }

  /** The last claim that a candidate waited for has come true. */
  void wake(Candidate<W> candidate) {
    Slot<W> slot = candidate.slot;
    setWaiting(candidate, false);
    Drafts.Ref draft = slot.draft;
    if (candidate.isFromCache() && draft != null && candidate.grade >= draft.grade) {
      sharing.drafts.withdraw(slot);
    }
    offer(slot);
  }

  /** A claim of a candidate is false. It never comes back. */
  void refute(Candidate<W> candidate) {
    Slot<W> slot = candidate.slot;
    Ticket<W> ticket = candidate.ticket();
    if (slot.installed == candidate) {
      uninstall(slot);
      slot.countBreak();
      end(candidate, ticket.blocker(), "");
      offer(slot);
    } else if (ticket.malformed()) {
      refuse(candidate, MALFORMED, ticket.blocker(), "");
    } else {
      List<Claim<W>> broken = ticket.broken();
      refuse(candidate, broken.get(0).getClass().getSimpleName(), broken.get(0), "");
      if (candidate.isFromCache()) {
        sharing.observer.refuted(broken);
      }
    }
  }

  void lose(Slot<W> slot, Slot.Loss loss) {
    Candidate<W> candidate = slot.installed;
    if (candidate == null) {
      return;
    }
    uninstall(slot);
    if (loss == Slot.Loss.FOR_GOOD) {
      end(candidate, null, "the runtime gave it up");
    } else if (loss == Slot.Loss.WRONG_GUESS) {
      counts.discardedForExits++;
      slot.outgrade(candidate.grade);
      reportUseless(candidate);
      end(candidate, null, "it kept leaving for the interpreter: its profile was of other traffic");
    } else if (candidate.offer == null && candidate.local == null) {
      sharing.leave(candidate);
      slot.requestVariants();
    }
    offer(slot);
  }

  private void uninstall(Slot<W> slot) {
    slot.installed = null;
    counts.invalidated++;
    Objects.requireNonNull(slot.installer).discard();
  }

  private void refuse(
      Candidate<W> candidate, String reason, @Nullable Claim<W> claim, String words) {
    if (candidate.isFromCache()) {
      counts.refuse(reason);
    }
    reportUseless(candidate);
    end(candidate, claim, words);
  }

  private void reportUseless(Candidate<W> candidate) {
    if (candidate.isFromCache()) {
      sharing.transport.report(candidate.variant, false);
    }
  }

  private void end(Candidate<W> candidate, @Nullable Claim<W> claim, String words) {
    candidate.slot.lastFailure = new Slot.Failure<>(claim, words, candidate.isFromCache());
    if (candidate.isFromCache()) {
      candidate.slot.ban(candidate.variant);
    } else {
      sharing.drafts.withdraw(candidate.slot);
      candidate.slot.draft = null;
    }
    remove(candidate);
  }

  /** Lets go of a candidate that is not installed. */
  void remove(Candidate<W> candidate) {
    candidate.slot.candidates.remove(candidate);
    setWaiting(candidate, false);
    sharing.stock.dropBytes(candidate);
    if (candidate.ticket != null) {
      candidate.ticket.release();
    }
  }

  private void setWaiting(Candidate<W> candidate, boolean waiting) {
    if (candidate.isFromCache() && candidate.waiting != waiting) {
      candidate.waiting = waiting;
      counts.waiting += waiting ? 1 : -1;
    }
  }
}
