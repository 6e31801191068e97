package fleetwarm.sharing;

import org.jspecify.annotations.Nullable;

/**
 * The runtime's handle on a routine that it wants. It leaves the code to its {@code Gate}, and
 * keeps the routine's turn and draft. Once the routine rests or is unwanted, the slot has no code
 * and takes none. The machine's thread only.
 */
public final class Slot<W> {
  /** Why the runtime gives up installed code whose claims still hold. */
  public enum Loss {
    /** Something displaced it. It goes in again, and is fetched again if its bytes are gone. */
    MAY_RETURN,
    /** It is never installed again. */
    FOR_GOOD,
    /** The same, because its profile was of other traffic. The cache hears of that. */
    WRONG_GUESS
  }

  final Gate<W> gate;

  /** Decides this instance's turn in the {@link Crowd}. */
  final int lot;

  private final Sharing<W> sharing;
  private final int number;
  private Drafts.@Nullable Ref draft;

  /** When the runtime first asked for a turn, since the routine last had code. */
  private long neededNs;

  private boolean needed;
  private boolean hasReadMark;

  /** Whether this instance is to compile it for the others, until it next has code. */
  private boolean inTurn;

  Slot(Sharing<W> sharing, int number, @Nullable Installer<W> installer) {
    this.sharing = sharing;
    this.number = number;
    lot = sharing.routines.lot(number);
    gate = new Gate<>(sharing, this, number, installer);
  }

  /** See {@link Sharing#number}. */
  public int number() {
    return number;
  }

  public String routine() {
    return sharing.routine(number);
  }

  public @Nullable Candidate<W> installed() {
    return gate.installed();
  }

  /**
   * Installs the highest grade whose claims hold now, unless there is code. Tells whether there is
   * now, at rest or not.
   */
  public boolean fill() {
    gate.fill();
    return gate.installed() != null || sharing.routines.isResting(number);
  }

  /** Gives up the installed code, if any. The next variant is tried in the next slice of work. */
  public void lose(Loss loss) {
    gate.lose(loss);
  }

  /**
   * Puts the routine to rest: its code stays in, and all that is kept of it is which variant that
   * is and which are kept out. {@link Sharing#want} gives a new slot in that state.
   *
   * @return false, and does nothing, unless it runs cached code whose claims are final
   */
  public boolean rest() {
    return gate.rest();
  }

  /** Tells whether it has no code, but a candidate that may yet go in. */
  public boolean isWaiting() {
    return gate.installed() == null && gate.bestGrade() != Grade.NONE;
  }

  /**
   * Tells whether an entry holds whose grade is above the installed code's. Then {@link
   * Loss#MAY_RETURN} makes way for it.
   */
  public boolean hasBetter() {
    Candidate<W> installed = gate.installed();
    return installed != null && gate.hasCached(installed.grade() + 1, true);
  }

  /** Asks the cache for variants that the pack or the budget left out, if it may have any. */
  public void requestVariants() {
    readMark();
    if (sharing.routines.lacksVariants(number)) {
      sharing.routines.setLacksVariants(number, false);
      sharing.transport.requestVariants(routine());
    }
  }

  /**
   * For a routine that runs without code and is not hot yet. Returns a turn only if this instance
   * is to compile it now, on behalf of a crowd. Ask again as it gets warmer.
   *
   * @param warmth its heat as a share of what makes it hot
   */
  public @Nullable Turn turnWhenWarm(double warmth, long nowNs) {
    return sharing.turns.whenWarm(this, warmth, nowNs);
  }

  /** For a routine that is hot and has no code. The turn is less than 200 ms away. */
  public Turn turnWhenHot(long nowNs) {
    need(nowNs);
    requestVariants();
    return sharing.turns.whenHot(this, nowNs);
  }

  /**
   * For a seeder, which can wait: the turns of several are spread over a few seconds. When the turn
   * has come, compile unless the routine {@link #isSupplied}, and {@link #publish}.
   */
  public Turn turnToSeed(long nowNs) {
    need(nowNs);
    return sharing.turns.toSeed(this);
  }

  /**
   * Takes code that was compiled here through the gate, and publishes it in this instance's turn.
   * It is not published if it is discarded first, or if the cache brings code that is as good.
   */
  public void submit(Compiled<W> code, Turn turn, long hotness, long nowNs) {
    if (sharing.slot(number) != this) {
      throw new IllegalStateException(routine() + " is no longer wanted under this slot");
    }
    need(nowNs);
    if (gate.admit(code, turn.grade()) && !gate.hasCached(turn.grade(), true)) {
      if (draft != gate.draftOfInstalled()) { // Code that runs on may outlive this one.
        withdrawDraft();
      }
      Draft next = new Draft(routine(), hotness, turn.grade(), code);
      // Code that was compiled on behalf of the others has had its turn.
      draft = sharing.drafts.add(next, turn.instances() > 1 ? 0 : lot, neededNs, nowNs);
      gate.drafted(draft);
      sharing.reliances.remove(number);
    }
  }

  /** Does what {@link Sharing#publish} does, with the turn's grade. */
  public void publish(Compiled<W> code, Turn turn, long hotness, long nowNs) {
    sharing.publish(number, code, turn.grade(), hotness, nowNs);
  }

  /** Tells whether an entry is here, of the grade that is due, with no claim that is false here. */
  public boolean isSupplied() {
    return gate.hasCached(nextGrade(), false);
  }

  /**
   * For {@link Sharing#reportSeeded}: tells whether a draft is saved, or this routine's code came
   * from the cache. Only {@link Sharing#save} tells whether a majority has the latter.
   */
  public boolean isSaved() {
    Candidate<W> installed = gate.installed();
    if (installed != null && installed.isFromCache()) {
      return true;
    }
    return (draft != null && draft.parcel.isSaved())
        || sharing.isSaved(number)
        || gate.hasCached(installed == null ? nextGrade() : installed.grade(), installed != null);
  }

  /** Tells whether its code has been discarded so often that its facts are not worth claiming. */
  public boolean isUnsteady() {
    return sharing.routines.isUnsteady(number);
  }

  /** Learns, once, that an entry was left out before it could be filed. */
  void readMark() {
    if (!hasReadMark && sharing.budget.hasMarks() && sharing.budget.isMarked(routine())) {
      hasReadMark = true;
      sharing.routines.dropped(number, Grade.EARLY);
    }
  }

  int nextGrade() {
    return sharing.routines.nextGrade(number);
  }

  /** Tells whether code that is compiled now would be the first that the routine has. */
  boolean awaitsFirstCode() {
    return !sharing.routines.isPastEarly(number) && nextGrade() == Grade.FULL && !gate.hasChecked();
  }

  long neededNs() {
    return neededNs;
  }

  boolean isInTurn() {
    return inTurn;
  }

  void takeTurn() {
    inTurn = true;
  }

  void gotCode(Candidate<W> code) {
    needed = false;
    inTurn = false;
    sharing.refiner.installed(this, code);
  }

  /** The grade of its draft while that can be withdrawn, and otherwise {@link Grade#NONE}. */
  int pendingGrade() {
    return draft != null && draft.parcel.isPending() ? draft.grade : Grade.NONE;
  }

  void withdrawDraft() {
    withdraw(draft);
  }

  /** The code that a draft is of has been discarded. */
  void disown(Drafts.@Nullable Ref its) {
    withdraw(its);
    if (draft == its) {
      draft = gate.draftOfInstalled();
    }
  }

  private void withdraw(Drafts.@Nullable Ref which) {
    if (which != null && which.parcel.isPending()) {
      which.parcel.withdraw();
      sharing.counts.withdrawn++;
    }
  }

  private void need(long nowNs) {
    if (!needed) {
      needed = true;
      neededNs = nowNs;
    }
  }
}
