package fleetwarm.sharing;

import fleetwarm.claims.ByIdentity;
import fleetwarm.claims.Claim;
import fleetwarm.claims.Listener;
import fleetwarm.claims.Ticket;
import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.MalformedException;
import fleetwarm.sharing.Installer.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The one way in and out for a wanted routine's code, and the only owner of its candidates. Code
 * goes in only while the ledger says that all of its claims hold and watches them, and it goes out
 * inside the very change that breaks one. A closed gate has no candidates, and so does nothing.
 */
final class Gate<W> {
  private static final String MALFORMED = "Malformed";

  /** Why code was last refused or discarded: for a claim, or in words. */
  record Failure<W>(@Nullable Claim<W> claim, String words, boolean fromCache) {}

  private final Sharing<W> sharing;
  private final Slot<W> slot;
  private final int routine;

  /** The highest grade first. Includes the installed one. */
  private final List<Code> candidates = new ArrayList<>(1);

  /** Null for a seeder, and once the gate is closed. */
  private @Nullable Installer<W> installer;

  private @Nullable Code installed;
  private @Nullable Failure<W> lastFailure;
  private boolean awaitsRetry;

  /** Takes up the routine's entries, and its code if it was at rest. */
  Gate(Sharing<W> sharing, Slot<W> slot, int routine, @Nullable Installer<W> installer) {
    this.sharing = sharing;
    this.slot = slot;
    this.routine = routine;
    this.installer = installer;
    Stock stock = sharing.stock;
    for (int entry = stock.first(routine); entry != Stock.NONE; entry = stock.next(entry)) {
      if (stock.isUsable(entry)) {
        Code code = new Code(entry, stock.grade(entry), null);
        candidates.add(code);
        if (stock.standing(entry) == Stock.RESTING) {
          stock.setStanding(entry, Stock.OPEN);
          installed = code;
        }
      }
    }
  }

  @Nullable Candidate<W> installed() {
    return installed;
  }

  List<? extends Trial<W>> candidates() {
    return Collections.unmodifiableList(candidates);
  }

  @Nullable Failure<W> lastFailure() {
    return lastFailure;
  }

  /** That of its best candidate, or {@link Grade#NONE}. */
  int bestGrade() {
    return candidates.isEmpty() ? Grade.NONE : candidates.get(0).grade;
  }

  boolean runs(int entry) {
    return installed != null && installed.entry == entry;
  }

  boolean runsRestedCode() {
    return installed != null && installed.ticket == null;
  }

  /** Tells whether some code has been checked, and waits or is installed. */
  boolean hasChecked() {
    for (int i = 0; i < candidates.size(); i++) {
      if (candidates.get(i).ticket != null) {
        return true;
      }
    }
    return installed != null;
  }

  /**
   * Tells whether an entry of at least this grade holds here, or if not {@code now}, yet may. That
   * entry is relied on from then on.
   */
  boolean hasCached(int grade, boolean now) {
    for (int next = 0; next < candidates.size(); ) {
      Code code = candidates.get(next);
      if (code.isFromCache()
          && code.grade >= grade
          && (code == installed || (check(code) && (!now || code.allHold())))) {
        relyOn(code);
        return true;
      }
      next = after(code, next);
    }
    return false;
  }

  /**
   * Takes a new entry, and withdraws the draft if the cache now has code that holds here and has
   * seen as much. Tells whether that took a check of claims.
   */
  boolean take(int entry) {
    int grade = sharing.stock.grade(entry);
    int at = candidates.size();
    while (at > 0 && candidates.get(at - 1).grade < grade) {
      at--;
    }
    candidates.add(at, new Code(entry, grade, null));
    int draftGrade = slot.pendingGrade();
    if (draftGrade != Grade.NONE && hasCached(draftGrade, true)) {
      slot.withdrawDraft();
    }
    return draftGrade != Grade.NONE;
  }

  /** Takes code that was compiled here. Tells whether it is installed, or waits for a claim. */
  boolean admit(Compiled<W> compiled, int grade) {
    for (int i = candidates.size() - 1; i >= 0; i--) {
      Code earlier = candidates.get(i);
      if (!earlier.isFromCache() && earlier != installed) {
        remove(earlier);
      }
    }
    Code code = new Code(Stock.NONE, grade, compiled);
    candidates.add(0, code);
    if (check(code) && code.allHold()) {
      if (grade > Grade.EARLY && runsEarlyCode()) {
        dropEarlyCode();
      }
      if (installed == null) {
        install(code);
      }
    }
    return ByIdentity.contains(candidates, code);
  }

  /** Notes the draft of the code that it has just admitted. */
  void drafted(Drafts.@Nullable Ref draft) {
    candidates.get(0).draft = draft;
  }

  Drafts.@Nullable Ref draftOfInstalled() {
    return installed == null ? null : installed.draft;
  }

  /** Hears that an entry which is not installed is leaving the stock. */
  void letGoOf(int entry) {
    for (int i = candidates.size() - 1; i >= 0; i--) {
      if (candidates.get(i).entry == entry) {
        remove(candidates.get(i));
      }
    }
  }

  /** Asks to be attended in the next slice of work, unless the runtime prefers to say when. */
  void offer() {
    if (runsEarlyCode()
        ? bestGrade() > Grade.EARLY
        : installed == null && !candidates.isEmpty() && installer != null && installer.offered()) {
      sharing.addDue(this);
    }
  }

  void retry() {
    awaitsRetry = false;
    offer();
  }

  /** Does what it was due for. */
  void attend() {
    if (!runsEarlyCode()) {
      fill();
    } else if (hasCached(Grade.FULL, true) && installed != null) {
      report(installed, false); // So that packs come to leave it out.
      dropEarlyCode();
    }
  }

  void fill() {
    for (int next = 0; installed == null && next < candidates.size(); ) {
      Code code = candidates.get(next);
      boolean isRevoked = code.isFromCache() && sharing.barsCachedCode();
      if (!isRevoked && check(code) && code.allHold()) {
        install(code);
      }
      next = after(code, next);
    }
  }

  /** For good, whether it is installed or stands by. */
  void dropEarlyCode() {
    sharing.routines.passEarly(routine);
    sharing.counts.replaced++;
    takeOut();
    for (int i = candidates.size() - 1; i >= 0; i--) {
      Code code = candidates.get(i);
      if (code.grade == Grade.EARLY) {
        remove(code);
        if (code.isFromCache()) {
          sharing.stock.remove(code.entry);
        }
      }
    }
    offer();
  }

  void lose(Slot.Loss loss) {
    Code code = installed;
    if (code == null) {
      return;
    }
    uninstall();
    if (loss == Slot.Loss.FOR_GOOD) {
      end(code, null, "the runtime gave it up");
    } else if (loss == Slot.Loss.WRONG_GUESS) {
      sharing.counts.discardedForExits++;
      sharing.routines.outgrade(routine, code.grade);
      report(code, false);
      end(code, null, "it kept leaving for the interpreter: its profile was of other traffic");
    } else if (code.isFromCache() && !sharing.stock.hasBytes(code.entry)) {
      sharing.stockroom.leave(code.entry);
    } else if (!code.isFromCache() && code.local == null) {
      remove(code);
      slot.requestVariants();
    }
    if (sharing.routines.droppedGrade(routine) > bestGrade()) {
      slot.requestVariants();
    }
    offer();
  }

  /** Closes the gate and leaves the code in, if it is cached code that nothing can break. */
  boolean rest() {
    Code code = installed;
    if (code == null || !code.isFromCache() || (code.ticket != null && !code.ticket.isFinal())) {
      return false;
    }
    sharing.stock.setStanding(code.entry, Stock.RESTING);
    sharing.routines.setResting(routine, true);
    installed = null;
    close();
    return true;
  }

  /** Takes the code out, and lets go of all candidates and of the slot. */
  void close() {
    if (installed != null) {
      takeOut();
    }
    while (!candidates.isEmpty()) {
      remove(candidates.get(candidates.size() - 1));
    }
    installer = null;
    sharing.routines.setSlot(routine, null);
  }

  private boolean runsEarlyCode() {
    return installed != null && installed.grade == Grade.EARLY;
  }

  /** The place of the next candidate, whether or not the one that was at {@code at} is gone. */
  private int after(Code code, int at) {
    return at < candidates.size() && candidates.get(at) == code ? at + 1 : at;
  }

  /** Has the ledger check and watch a candidate, once. Returns false if that was its end. */
  private boolean check(Code code) {
    if (code.ticket != null) {
      return true;
    }
    Stock stock = sharing.stock;
    Ticket<W> ticket =
        code.isFromCache()
            ? sharing.checker.submit(stock.claims(code.entry), stock.parts(code.entry), code)
            : sharing.checker.submit(code.local().claims(), code);
    code.ticket = ticket;
    if (ticket.verdict() == Verdict.BROKEN) {
      refute(code);
      return false;
    }
    setWaiting(code, ticket.verdict() == Verdict.NOT_YET);
    return true;
  }

  private void install(Code code) {
    Outcome outcome;
    try {
      outcome = installer == null ? Outcome.LATER : installer.install(code);
    } catch (MalformedException e) {
      outcome = Outcome.MALFORMED;
    }
    if (outcome == Outcome.LATER) {
      putOff(code);
    } else if (outcome == Outcome.REFUSED || outcome == Outcome.REFUTED) {
      refuse(code, "ByRuntime", null, "the runtime would not install it");
      if (outcome == Outcome.REFUTED && code.isFromCache()) {
        sharing.stock.setStanding(code.entry, Stock.REFUTED);
      }
    } else if (outcome == Outcome.MALFORMED) {
      refuse(code, MALFORMED, null, "it was malformed");
    } else {
      accept(code, outcome);
    }
  }

  private void putOff(Code code) {
    setWaiting(code, true);
    if (!awaitsRetry) {
      awaitsRetry = true;
      sharing.addPutOff(this);
    }
  }

  private void accept(Code code, Outcome outcome) {
    installed = code;
    if (code.isFromCache()) {
      relyOn(code); // Before a draft is withdrawn for it, as another thread may be saving.
    }
    slot.gotCode(code);
    setWaiting(code, false);
    if (code.isFromCache()) {
      sharing.counts.installedFromCache++;
      sharing.counts.claimsCovered += code.ticket().claimCount();
      report(code, true);
    }
    if (outcome == Outcome.INSTALLED) {
      code.local = null;
      if (code.isFromCache()) {
        sharing.stock.dropBytes(code.entry);
      }
    }
    if (!code.allHold()) { // The install itself changed a fact.
      uninstall();
    } else if (outcome == Outcome.RESTING) {
      rest();
    }
  }

  /** The last claim that a candidate waited for has come true. */
  private void wake(Code code) {
    setWaiting(code, false);
    int draftGrade = slot.pendingGrade();
    if (code.isFromCache() && draftGrade != Grade.NONE && code.grade >= draftGrade) {
      relyOn(code);
      slot.withdrawDraft();
    }
    offer();
  }

  /** A claim of a candidate is false. */
  private void refute(Code code) {
    Ticket<W> ticket = code.ticket();
    if (installed == code) {
      try {
        uninstall();
      } catch (VirtualMachineError e) {
        installed = installed == null ? code : installed; // The ledger will call again.
        throw e;
      }
      sharing.routines.countBreak(routine);
      end(code, ticket.blocker(), "");
      offer();
    } else if (ticket.malformed()) {
      refuse(code, MALFORMED, ticket.blocker(), "");
    } else {
      List<Claim<W>> broken = ticket.broken();
      refuse(code, broken.get(0).getClass().getSimpleName(), broken.get(0), "");
      if (code.isFromCache()) {
        sharing.observer.refuted(broken);
      }
    }
  }

  private void uninstall() {
    sharing.counts.invalidated++;
    takeOut();
  }

  private void takeOut() {
    installed = null;
    if (installer != null) {
      installer.discard();
    }
  }

  private void refuse(Code code, String reason, @Nullable Claim<W> claim, String words) {
    if (code.isFromCache()) {
      sharing.counts.refuse(reason);
    }
    report(code, false);
    end(code, claim, words);
  }

  private void relyOn(Code code) {
    sharing.reliances.add(routine, sharing.stock.variant(code.entry));
  }

  private void report(Code code, boolean useful) {
    if (code.isFromCache()) {
      sharing.transport.report(sharing.stock.variant(code.entry), useful);
    }
  }

  private void end(Code code, @Nullable Claim<W> claim, String words) {
    lastFailure = new Failure<>(claim, words, code.isFromCache());
    if (code.isFromCache()) {
      sharing.stock.setStanding(code.entry, claim != null ? Stock.REFUTED : Stock.BANNED);
    } else {
      slot.disown(code.draft);
    }
    remove(code);
  }

  private void remove(Code code) {
    int at = ByIdentity.indexOf(candidates, code);
    if (at >= 0) {
      candidates.remove(at);
    }
    setWaiting(code, false);
    if (code.ticket != null) {
      code.ticket.release();
    }
  }

  private void setWaiting(Code code, boolean waiting) {
    if (code.isFromCache() && code.waiting != waiting) {
      code.waiting = waiting;
      sharing.counts.waiting += waiting ? 1 : -1;
    }
  }

  /** A candidate, and how far it has come. */
  interface Trial<W> extends Candidate<W> {
    /** The claim that it waits for. Null if there is none, or it has not been checked. */
    @Nullable Claim<W> blocker();

    /** Whether it is an entry that waits for a claim or has been put off. */
    boolean isWaiting();
  }

  private final class Code implements Trial<W>, Listener {
    Drafts.@Nullable Ref draft;

    /** {@link Stock#NONE} for local code. */
    private final int entry;

    private final int grade;

    /** Null for cached code, and once it is installed for good. */
    private @Nullable Compiled<W> local;

    /** Null until its claims are first checked, and for code that has rested. */
    private @Nullable Ticket<W> ticket;

    private boolean waiting;

    Code(int entry, int grade, @Nullable Compiled<W> local) {
      this.entry = entry;
      this.grade = grade;
      this.local = local;
    }

    @Override
    public boolean isFromCache() {
      return entry != Stock.NONE;
    }

    @Override
    public int grade() {
      return grade;
    }

    @Override
    public ByteReader code() {
      ByteReader payload = sharing.stock.payload(entry);
      Grade.read(payload);
      return payload;
    }

    @Override
    public Compiled<W> local() {
      return Objects.requireNonNull(local);
    }

    @Override
    public Ticket<W> ticket() {
      return Objects.requireNonNull(ticket);
    }

    @Override
    public @Nullable Claim<W> blocker() {
      return ticket == null ? null : ticket.blocker();
    }

    @Override
    public boolean isWaiting() {
      return waiting;
    }

    @Override
    public void holds() {
      wake(this);
    }

    @Override
    public void broken() {
      refute(this);
    }

    boolean allHold() {
      return ticket != null && ticket.verdict() == Verdict.HOLDS;
    }
  }
}
