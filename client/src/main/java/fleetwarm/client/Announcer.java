package fleetwarm.client;

import fleetwarm.protocol.Note;
import fleetwarm.protocol.Run;
import fleetwarm.protocol.Run.State;
import fleetwarm.protocol.Traits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which notes an instance still owes the cache: its name and the state of its run if it has
 * a name, and its traits once it has saved code. What the pack or the feed shows is not sent again,
 * so a crowd says each thing about once. Only a seeder gives the name anew. Any thread may call it.
 */
final class Announcer {
  /** Notes wait for up to twice this, for the feed to bring somebody else's. */
  private static final int PAUSE_MS = 500;

  private static final int EPOCH_CHECK_MS = 5_000;
  private static final long UNKNOWN = -1;

  /** As it began, but for its turn. */
  private Run run = Run.ofInstance("");

  /** Null until the runtime has told one. */
  private @Nullable State state;

  private String detail = "";
  private @Nullable State storedState;
  private long vouchedTurn = UNKNOWN;
  private long namedAtS;
  private @Nullable Note storedName;
  private boolean lacksTurn;

  /** An instance that only differs from a seeded build in a trait must not take its name away. */
  private boolean nameAwaitsCode;

  private Traits traits = Traits.NONE;
  private @Nullable Note storedTraits;
  private boolean hasSavedCode;
  private long firstCodeAtS;
  private long firstEpoch = UNKNOWN;
  private long epoch = UNKNOWN;
  private boolean watchesEpoch;
  private long epochCheckNs;
  private long dueNs;

  synchronized void start(CacheClient.Config config) {
    run = config.run();
    lacksTurn = isSeeder() && !run.name().isEmpty();
    traits = config.traits();
    nameAwaitsCode = !isSeeder() && traits.hasParts();
    if (isSeeder()) {
      advance(run.state(), run.detail());
      dueNs = System.nanoTime();
    } else {
      postpone();
    }
  }

  private boolean isSeeder() {
    return run.turn() != 0;
  }

  /** See {@link CacheClient#reportRun}. */
  synchronized void advance(State next, String words) {
    boolean isOver = state == State.FAILED || state == State.ENDED;
    if (state == null || (next.compareTo(state) < 0 && !(isOver && next == State.SEEDED))) {
      state = next;
      detail = words;
      if (isSeeder()) {
        dueNs = System.nanoTime();
      }
    }
  }

  /** Gives up the final note, and returns what is owed in its place. */
  synchronized @Nullable Run lostCode() {
    if (state == State.SEEDED) {
      state = State.FAILED;
      detail = "some of its publishes were refused or dropped";
    }
    return owedRun();
  }

  /** Whether {@code await} is told of this run. */
  synchronized boolean hasRun() {
    return state != null;
  }

  synchronized boolean isVouchedFor() {
    return isSeeder() && !lacksTurn && vouchedTurn >= run.turn();
  }

  /**
   * What goes with all code. By a build's traits, and its name if those lack it, the nodes tell
   * whether its release is pinned or revoked. So they must have no code without them, though a
   * retire or a new cluster may have lost those that were saved. One that was seen goes as it is,
   * which adds nothing where it is stored.
   */
  synchronized List<Note> notesForCode() {
    List<Note> notes = new ArrayList<>();
    if (!traits.isEmpty()) {
      notes.add(storedTraits != null ? storedTraits : traitsNote());
    }
    if (!run.name().isEmpty() && traits.get(Traits.NAME) == null) {
      notes.add(storedName != null ? storedName : nameNote());
    }
    return notes;
  }

  private Note nameNote() {
    long atS = isSeeder() && !lacksTurn ? namedAtS : System.currentTimeMillis() / 1_000;
    return new Note(Note.Kind.NAME, run.name(), atS);
  }

  private Note traitsNote() {
    firstCodeAtS = firstCodeAtS != 0 ? firstCodeAtS : System.currentTimeMillis() / 1_000;
    return new Note(Note.Kind.TRAITS, traits.text(), firstCodeAtS);
  }

  synchronized void savedCode() {
    hasSavedCode = true;
    sawCode();
  }

  synchronized void sawCode() {
    if (nameAwaitsCode) {
      nameAwaitsCode = false;
      postpone();
    }
  }

  /** Takes a note that the cache has. A seeder trusts only its own {@link #stored} run. */
  synchronized void saw(Note note) {
    Run seen = Run.of(note);
    if (note.kind() == Note.Kind.NAME) {
      storedName = note.text().equals(run.name()) && note.number() >= namedAtS ? note : storedName;
    } else if (note.kind() == Note.Kind.TRAITS) {
      // Programs of one jar share a build.
      storedTraits = note.text().equals(traits.text()) ? note : storedTraits;
    } else if (seen != null && seen.isTwinOf(run)) {
      if (seen.state() == State.VOUCHED) {
        vouchedTurn = Math.max(vouchedTurn, seen.turn());
      } else if (!isSeeder() && seen.turn() == 0 && isNews(seen.state())) {
        storedState = seen.state();
      }
    }
  }

  /** Takes this instance's run, as a majority has saved it. */
  synchronized void stored(Run saved) {
    run = run.inTurn(saved.turn());
    storedState = saved.state();
  }

  private boolean isNews(State told) {
    return storedState == null || told.compareTo(storedState) < 0;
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
      storedName = null;
      storedTraits = null;
      storedState = null;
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
    state = state == State.SEEDED ? State.SAVING : state;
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
    run = others.after(run, System.currentTimeMillis());
    namedAtS = run.turn() / 1_000;
    storedName = null;
    lacksTurn = false;
  }

  synchronized boolean hasNews() {
    return lacksTurn || owesName() || owedRun() != null || owesTraits();
  }

  /** The epoch is asked for early even with nothing to say: a later one may not be the pack's. */
  synchronized int waitMs() {
    return hasNews() || ((watchesEpoch || !run.name().isEmpty()) && lacksEpoch())
        ? Clock.msUntil(dueNs)
        : Integer.MAX_VALUE;
  }

  synchronized void postpone() {
    dueNs = Clock.after((long) PAUSE_MS + Chance.RANDOM.nextInt(PAUSE_MS));
  }

  /** All that is owed but the {@link #owedRun}. */
  synchronized List<Note> news() {
    List<Note> notes = new ArrayList<>();
    if (owesName()) {
      notes.add(nameNote());
    }
    if (owesTraits()) {
      notes.add(traitsNote());
    }
    return notes;
  }

  private boolean owesName() {
    return !run.name().isEmpty() && storedName == null && !nameAwaitsCode;
  }

  private boolean owesTraits() {
    return hasSavedCode && storedTraits == null && !traits.isEmpty();
  }

  /** Null if the cache knows all. */
  synchronized @Nullable Run owedRun() {
    if (state == null || run.name().isEmpty()) {
      return null;
    }
    boolean isCodeGone = state == State.SEEDED && epoch != firstEpoch;
    Run owed = run.with(state, detail);
    if (isCodeGone) {
      // A runtime that watches the epoch will publish its code again.
      owed =
          watchesEpoch
              ? run.with(State.SAVING, detail)
              : run.with(State.FAILED, "its build was retired while it ran");
    }
    return isNews(owed.state()) ? owed : null;
  }

  synchronized boolean owesFinalNote() {
    Run owed = owedRun();
    return owed != null && owed.state() == State.SEEDED;
  }
}
