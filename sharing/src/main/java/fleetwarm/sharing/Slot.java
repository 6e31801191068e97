package fleetwarm.sharing;

import fleetwarm.claims.Claim;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One routine's place for code, and the runtime's handle on it. The machine's thread only. */
public final class Slot<W> {
  private static final int TOLERATED_BREAKS = 2;
  private static final long[] NONE = {};

  /** Why the runtime gives up installed code whose claims still hold. */
  public enum Loss {
    /** Something displaced it. It goes in again, and is fetched again if its bytes are gone. */
    MAY_RETURN,
    /** It is never installed again. */
    FOR_GOOD,
    /** The same, because its profile was of other traffic. The cache hears of that. */
    WRONG_GUESS
  }

  /** Why code was last refused or discarded: for a claim, or in words. */
  record Failure<W>(@Nullable Claim<W> claim, String words, boolean fromCache) {}

  final String routine;
  final Gate<W> gate;

  /** Decides this instance's turn in the {@link Crowd}. */
  final int lot;

  /** The highest grade first. Includes the installed one. */
  final List<Candidate<W>> candidates = new ArrayList<>(1);

  /** Null until the routine is wanted, and for a seeder. */
  @Nullable Installer<W> installer;

  boolean wanted;
  @Nullable Candidate<W> installed;
  @Nullable Failure<W> lastFailure;
  Drafts.@Nullable Ref draft;

  /** The grade of code that is compiled here from a full profile. */
  int grade = Grade.FULL;

  /** Whether the cache may have variants that are not here, and has not been asked for them. */
  boolean lacksVariants;

  /** When the runtime first asked for a turn, since the routine last had code. */
  long neededNs;

  boolean needed;

  /** Whether it takes no more {@link Grade#EARLY} code. */
  boolean pastEarly;

  /** Whether this instance is to compile it for the others, until it next has code. */
  boolean inTurn;

  private final Sharing<W> sharing;
  private int brokenClaims;
  private long[] banned = NONE;

  Slot(Sharing<W> sharing, Gate<W> gate, String routine, int lot) {
    this.sharing = sharing;
    this.gate = gate;
    this.routine = routine;
    this.lot = lot;
  }

  public String routine() {
    return routine;
  }

  public @Nullable Candidate<W> installed() {
    return installed;
  }

  /** Installs the best code whose claims hold, unless there is some. Tells whether there is now. */
  public boolean fill() {
    if (installed == null && !candidates.isEmpty()) {
      gate.fill(this);
    }
    return installed != null;
  }

  /** Gives up the installed code, if any. The next variant is tried in the next slice of work. */
  public void lose(Loss loss) {
    gate.lose(this, loss);
  }

  /** Asks the cache for variants that the pack or the budget left out, if it may have any. */
  public void requestVariants() {
    if (lacksVariants) {
      lacksVariants = false;
      sharing.transport.requestVariants(routine);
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
    need(nowNs);
    if (gate.admit(this, code, turn.grade()) && !gate.hasCached(this, turn.grade(), true)) {
      Draft next = new Draft(routine, hotness, turn.grade(), code);
      sharing.drafts.add(this, next, turn.instances() > 1, nowNs);
    }
  }

  /** Publishes a seeder's code without waiting for a turn. It is not checked or installed. */
  public void publish(Compiled<W> code, Turn turn, long hotness, long nowNs) {
    sharing.drafts.add(this, new Draft(routine, hotness, turn.grade(), code), true, nowNs);
  }

  /** Tells whether an entry is here, of the grade that is due, with no claim that is false here. */
  public boolean isSupplied() {
    return gate.hasCached(this, grade, false);
  }

  /** Tells whether the cache has this routine's code: it came from there, or a draft is saved. */
  public boolean isSaved() {
    if (installed != null && installed.isFromCache()) {
      return true;
    }
    return (draft != null && draft.parcel.isSaved())
        || gate.hasCached(this, installed == null ? grade : installed.grade, installed != null);
  }

  /** Tells whether its code has been discarded so often that its facts are not worth claiming. */
  public boolean isUnsteady() {
    return brokenClaims >= TOLERATED_BREAKS;
  }

  /** Keeps a variant out for good. */
  void ban(long variant) {
    banned = Arrays.copyOf(banned, banned.length + 1);
    banned[banned.length - 1] = variant;
  }

  /** Tells whether a variant is here already, or banned. */
  boolean knows(long variant) {
    for (int i = 0; i < candidates.size(); i++) {
      if (candidates.get(i).isFromCache() && candidates.get(i).variant == variant) {
        return true;
      }
    }
    for (long other : banned) {
      if (other == variant) {
        return true;
      }
    }
    return false;
  }

  /** Notes that a claim of the installed code broke. */
  void countBreak() {
    if (++brokenClaims == TOLERATED_BREAKS) {
      outgrade(grade);
    }
  }

  /** Has code that is compiled here from now on rank above a grade. */
  void outgrade(int lower) {
    grade = Math.min(Math.max(grade, lower + 1), Grade.HIGHEST);
  }

  boolean runsEarlyCode() {
    return installed != null && installed.grade == Grade.EARLY;
  }

  /** Tells whether some code has been to the gate, and waits there or is installed. */
  boolean hasChecked() {
    for (int i = 0; i < candidates.size(); i++) {
      if (candidates.get(i).ticket != null) {
        return true;
      }
    }
    return false;
  }

  private void need(long nowNs) {
    if (!needed) {
      needed = true;
      neededNs = nowNs;
    }
  }
}
