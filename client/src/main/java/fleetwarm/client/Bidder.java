package fleetwarm.client;

import fleetwarm.protocol.Answer.Casting;
import fleetwarm.protocol.Answer.Casting.Verdict;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Request.Bid;
import fleetwarm.protocol.Stance;
import java.util.List;
import java.util.Random;

/**
 * An instance's side of the choice of seeders: what to say, to whom and when. Only a node's word
 * makes it a seeder. It is handed the time and does no I/O. Any thread may call it.
 */
public final class Bidder {
  /** In place of a time. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final int HOLD_MS = Stance.LEASE_MS / 5;
  private static final int VACANCY_MS = 1_000;
  private static final int SHORTEST_PAUSE_MS = 3_000;
  private static final int LONGEST_PAUSE_MS = 60_000;

  /** An instance asks less often with age, so a vacant place mostly goes to a young one. */
  private static final int AGES_PER_PAUSE = 8;

  /** But a crowd as a whole keeps asking, so that no place stays vacant for long. */
  private static final long PAUSE_PER_INSTANCE_MS = 250;

  private static final int START_MS = 60_000;
  private static final int SHORTEST_PATIENCE_MS = 2_000;

  /** An answer that took longer could name a place whose lease is about to end. */
  private static final int LONGEST_PATIENCE_MS = Stance.LEASE_MS / 2;

  private static final int LAST_WORD_TRIES = 20;

  private final Hash fingerprint;
  private final String cohort;
  private final Random random;
  private final long id;
  private final long startMs;
  private Stance stance;
  private long dueMs;
  private long spokeAtMs;
  private int patienceMs = SHORTEST_PATIENCE_MS;
  private long longestPauseMs = LONGEST_PAUSE_MS;
  private boolean seesVacancy;

  /** Whether it seeds on, but the nodes need to hear no more of that. */
  private boolean isDismissed;

  private int lacking;
  private int bar = Casting.NO_REPORTS;
  private Casting place = Casting.choosing(1, /* goesOn= */ false);
  private long answeredAtMs;
  private int lastWords;
  private boolean isLastWordHeard;

  /** It first speaks at {@code startMs}. */
  public Bidder(Hash fingerprint, String cohort, boolean maySeed, Random random, long startMs) {
    this.fingerprint = fingerprint;
    this.cohort = cohort;
    this.random = random;
    this.startMs = startMs;
    id = random.nextLong();
    stance = maySeed ? Stance.STARTING : Stance.WATCHING;
    dueMs = startMs;
  }

  /** When the next bid is to go, or {@link #NEVER}. */
  public synchronized long dueMs() {
    return isDismissed ? NEVER : dueMs;
  }

  /** Gives the bid that is due. Its answers must then be {@link #hear heard}, even if none came. */
  public synchronized Bid speak(long nowMs) {
    if (stance == Stance.STARTING && nowMs - startMs > START_MS) {
      stance = Stance.RUNNING;
    }
    dueMs = NEVER;
    spokeAtMs = nowMs;
    // Nodes let only a seeder that they know end a later round.
    boolean mayBeForgotten =
        stance == Stance.DONE && !isLastWordHeard && nowMs - answeredAtMs > 2 * HOLD_MS;
    return mayBeForgotten ? new Bid(fingerprint, cohort, id, Stance.SEEDING, 0) : bid();
  }

  /** Where it stands, for an instance that has time for one more word. */
  synchronized Bid bid() {
    return new Bid(fingerprint, cohort, id, stance, lacking);
  }

  /** From now on it asks for no place. One that it has stays its own. */
  public synchronized void withdraw() {
    stance = isChosen() ? stance : Stance.WATCHING;
  }

  /** Whether every node must hear the bid. Otherwise any one will do. */
  public synchronized boolean isForAll() {
    return seesVacancy || lacking > 0 || isChosen();
  }

  /** For how long answers may be awaited. */
  public synchronized int patienceMs() {
    return isChosen() ? HOLD_MS : patienceMs;
  }

  /** Takes the answers to a bid, which are all that there can be if {@code areAll}. */
  public synchronized void hear(Bid bid, List<Casting> answers, boolean areAll, long nowMs) {
    Verdict verdict = null;
    int lowestBar = Casting.NO_REPORTS;
    for (Casting answer : answers) {
      if (verdict == null || answer.verdict().compareTo(verdict) < 0) {
        verdict = answer.verdict();
        place = verdict == Verdict.CHOSEN && !isChosen() ? answer : place;
      }
      lowestBar = Math.min(lowestBar, answer.bar());
    }
    answeredAtMs = verdict == null ? answeredAtMs : nowMs;
    if (bid.stance().isLastWord()) {
      isLastWordHeard |= verdict != null;
      speakAfter(areAll || ++lastWords == LAST_WORD_TRIES ? NEVER : HOLD_MS, nowMs);
    } else if (bid.stance().holdsAPlace()) {
      isDismissed = verdict == Verdict.SEEDED;
      speakAfter(stance.isLastWord() && verdict != null ? 0 : HOLD_MS, spokeAtMs);
    } else if (verdict == null) {
      speakAfter(scattered(Math.max(patienceMs / 2, pauseMs(nowMs) - SHORTEST_PAUSE_MS)), nowMs);
      patienceMs = Math.min(2 * patienceMs, LONGEST_PATIENCE_MS);
    } else {
      lacking -= lacking == bid.lacking() ? lacking : 0;
      bar = lowestBar;
      obey(verdict, nowMs);
    }
  }

  private void obey(Verdict verdict, long nowMs) {
    boolean sawVacancy = seesVacancy;
    seesVacancy = verdict == Verdict.VACANT;
    if (stance == Stance.WATCHING || verdict == Verdict.SEEDED) {
      stance = Stance.WATCHING;
    } else if (verdict == Verdict.CHOSEN) {
      stance = Stance.SEEDING;
      speakAfter(0, nowMs);
    } else if (seesVacancy) {
      speakAfter(sawVacancy ? scattered(VACANCY_MS) : 0, nowMs);
    } else {
      stance = Stance.RUNNING;
      speakAfter(scattered(pauseMs(nowMs)), nowMs);
    }
  }

  private long pauseMs(long nowMs) {
    long pauseMs = Math.min(longestPauseMs, (nowMs - startMs) / AGES_PER_PAUSE);
    return Math.max(pauseMs, SHORTEST_PAUSE_MS);
  }

  /** Takes about how many instances the build has, or 0 if that is not known. */
  public synchronized void seeCrowd(int instances) {
    if (instances > 0) {
      longestPauseMs = Math.min(instances * PAUSE_PER_INSTANCE_MS, LONGEST_PAUSE_MS);
    }
  }

  private long scattered(long ms) {
    return ms + random.nextInt((int) ms);
  }

  private void speakAfter(long pauseMs, long fromMs) {
    dueMs = Math.min(dueMs, pauseMs == NEVER ? NEVER : fromMs + pauseMs);
  }

  public synchronized Stance stance() {
    return stance;
  }

  /** Once it is, it stays so. */
  public synchronized boolean isChosen() {
    return stance.isOfASeeder();
  }

  /** The answer by which it was chosen. */
  public synchronized Casting place() {
    return place;
  }

  /** A word that is said again much later could end a round that has begun since. */
  synchronized boolean owesLastWord() {
    return isChosen() && !isLastWordHeard && !isDismissed;
  }

  /** The nodes want to hear of a lack of more methods than this. */
  public synchronized int bar() {
    return bar;
  }

  /** For an instance: it has optimized so many methods that have no entry. */
  public synchronized void reportLack(int methods, long nowMs) {
    if (!isChosen() && methods > bar) {
      lacking = methods;
      speakAfter(0, nowMs);
    }
  }

  /** For a seeder whose build was retired, with its round: it is at work again. */
  public synchronized void startOver(long nowMs) {
    if (isChosen() && stance != Stance.QUIT) {
      stance = Stance.SEEDING;
      lacking = 0;
      lastWords = 0;
      isLastWordHeard = false;
      isDismissed = false;
      speakAfter(0, nowMs);
    }
  }

  /** For a seeder: how far it has got, and its {@link Bid#lacking}. */
  public synchronized void report(Stance next, int unshared, long nowMs) {
    if (stance.holdsAPlace() && (next != stance || unshared != lacking)) {
      stance = next;
      lacking = unshared;
      speakAfter(0, nowMs);
    }
  }
}
