package fleetwarm.client;

import fleetwarm.protocol.Note;
import fleetwarm.protocol.Traits;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides which notes an instance still owes the cache: its name and its seeded share if it has a
 * name, and its traits once it has saved code. What the pack or the feed shows is not sent again,
 * so a crowd says each thing about once. Only a seeder gives the name anew, and opens a new round
 * of shares. Any thread may call it.
 */
final class Announcer {
  /** Notes wait for up to twice this, for the feed to bring somebody else's. */
  private static final int PAUSE_MS = 500;

  private static final int EPOCH_CHECK_MS = 5_000;
  private static final int PERCENT_STEP = 5;
  private static final long UNKNOWN = -1;

  /**
   * Rounds come in series of so many. The last of a series is for a seeder that has ended well: no
   * failed run's round passes it, and the next seeder's begins another series.
   */
  private static final long SERIES = 1_000_000_000;

  private String name = "";
  private long seedingSinceS;
  private boolean nameStored;
  private boolean lacksTurn;

  /** An instance that only differs from a seeded build in a trait must not take its name away. */
  private boolean nameAwaitsCode;

  private Traits traits = Traits.NONE;
  private boolean traitsStored;
  private boolean savedCode;
  private int percent;
  private boolean toldShare;
  private boolean withdrewShare;
  private boolean keepsShare;
  private long round;

  /** In that round; unknown while a seeder has yet to open it. */
  private long storedPercent;

  private long firstEpoch = UNKNOWN;
  private long epoch = UNKNOWN;
  private boolean watchesEpoch;
  private long epochCheckNs;
  private long dueNs;

  synchronized void start(CacheClient.Config config) {
    name = config.name();
    seedingSinceS = config.seedingSinceS();
    lacksTurn = seedingSinceS != 0 && !name.isEmpty();
    traits = config.traits();
    nameAwaitsCode = seedingSinceS == 0 && !traits.isEmpty();
    if (seedingSinceS == 0) {
      postpone();
    } else {
      dueNs = System.nanoTime();
    }
  }

  synchronized void seeded(double share) {
    int now = (int) (100 * Math.min(share, 1));
    if (!withdrewShare) {
      percent = Math.max(percent, now < Note.SEEDED_PERCENT ? now - now % PERCENT_STEP : now);
    }
  }

  /** A new round leaves behind what this instance has told. */
  synchronized void withdrawShare() {
    withdrewShare = true;
    percent = 0;
    if (toldShare && round != lastOfSeries()) {
      toldShare = false;
      round++;
      storedPercent = UNKNOWN;
    }
  }

  synchronized void keepShare() {
    keepsShare = true;
  }

  synchronized boolean keepsShare() {
    return keepsShare;
  }

  /** Takes the last round that the nodes show, which the feed may not have brought yet. */
  synchronized void learnRound(long last) {
    if (last > round) {
      round = last;
      storedPercent = 0;
    }
  }

  private long lastOfSeries() {
    return round - round % SERIES + SERIES - 1;
  }

  private long roundOfShare() {
    return keepsShare && percent >= Note.SEEDED_PERCENT ? lastOfSeries() : round;
  }

  synchronized void savedCode() {
    savedCode = true;
    sawCode();
  }

  synchronized void sawCode() {
    if (nameAwaitsCode) {
      nameAwaitsCode = false;
      postpone();
    }
  }

  /** Takes a note that the cache has. */
  synchronized void saw(Note note) {
    if (note.kind() == Note.Kind.NAME) {
      nameStored |= note.text().equals(name) && note.number() >= seedingSinceS;
    } else if (note.kind() == Note.Kind.SEEDED && note.subject().equals(name)) {
      if (note.round() > round || (note.round() == round && note.number() > storedPercent)) {
        round = note.round();
        storedPercent = note.number();
      }
    } else if (note.kind() == Note.Kind.TRAITS) {
      traitsStored = true;
    }
  }

  /**
   * A new epoch has dropped the notes, and the code that this instance took for saved. Returns
   * whether it is new.
   */
  synchronized boolean learnEpoch(long now) {
    boolean isNew = firstEpoch != UNKNOWN && now != epoch;
    if (firstEpoch == UNKNOWN) {
      firstEpoch = now;
    } else if (isNew) {
      nameStored = false;
      traitsStored = false;
    }
    epoch = now;
    epochCheckNs = Clock.after(EPOCH_CHECK_MS);
    return isNew;
  }

  /** See {@link CacheClient#startOverIfRetired}. */
  synchronized boolean startOverIfRetired() {
    watchesEpoch = true;
    if (epoch == firstEpoch) {
      return false;
    }
    firstEpoch = epoch;
    percent = 0;
    storedPercent = 0;
    round++; // The feed may yet bring shares of the old epoch.
    return true;
  }

  synchronized boolean lacksEpoch() {
    return firstEpoch == UNKNOWN || (watchesEpoch && Clock.msUntil(epochCheckNs) == 0);
  }

  /** Whether this is a seeder that has yet to learn what came before it. */
  synchronized boolean lacksTurn() {
    return lacksTurn;
  }

  synchronized void takeTurnAfter(Forerunners others) {
    seedingSinceS = others.turnOf(seedingSinceS, System.currentTimeMillis() / 1_000);
    nameStored = false;
    round = Math.max(round, others.round());
    round = lastOfSeries() + 1; // A forerunner's last share may lie on a node that did not answer.
    storedPercent = UNKNOWN;
    lacksTurn = false;
  }

  synchronized boolean hasNews() {
    return lacksTurn || storedPercent == UNKNOWN || owesName() || owesShare() || owesTraits();
  }

  /** The epoch is asked for early even with nothing to say: a later one may not be the pack's. */
  synchronized int waitMs() {
    return hasNews() || ((watchesEpoch || !name.isEmpty()) && lacksEpoch())
        ? Clock.msUntil(dueNs)
        : Integer.MAX_VALUE;
  }

  synchronized void postpone() {
    dueNs = Clock.after((long) PAUSE_MS + Chance.RANDOM.nextInt(PAUSE_MS));
  }

  synchronized List<Note> news(boolean withShare) {
    List<Note> notes = new ArrayList<>();
    if (owesName()) {
      long atS = seedingSinceS == 0 ? System.currentTimeMillis() / 1_000 : seedingSinceS;
      notes.add(new Note(Note.Kind.NAME, name, atS));
    }
    if (withShare && owesShare()) {
      notes.add(Note.seeded(name, percent, roundOfShare()));
      toldShare = true;
    } else if (storedPercent == UNKNOWN) {
      notes.add(Note.seeded(name, 0, round));
    }
    if (owesTraits()) {
      notes.add(new Note(Note.Kind.TRAITS, traits.text(), 0));
    }
    return notes;
  }

  private boolean owesName() {
    return !name.isEmpty() && !nameStored && !nameAwaitsCode;
  }

  private boolean owesTraits() {
    return savedCode && !traitsStored && !traits.isEmpty();
  }

  synchronized boolean owesShare() {
    return !name.isEmpty()
        && (percent > Math.max(0, storedPercent) || roundOfShare() != round)
        && epoch == firstEpoch;
  }
}
