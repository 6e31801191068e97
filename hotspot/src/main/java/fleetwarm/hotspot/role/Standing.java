package fleetwarm.hotspot.role;

import fleetwarm.hotspot.memory.SeedingRoom;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Run.State;
import fleetwarm.protocol.Stance;

/**
 * How a seeder stands. Its parts say what has happened, and only this class says what follows: the
 * note for {@code await}, the bid, and the words for {@code status} and the metrics. It does no
 * I/O. Any thread may call it.
 */
public final class Standing {
  /** Hears each new state of the note, in order. */
  public interface Listener {
    void changed(State state, String detail);

    /** The advice has a path, which may be private, so it must not be published. */
    default void gaveUpAtAFile(String why, String advice) {
      changed(State.UNABLE, why + ": " + advice);
    }
  }

  /** Why a seeder gives up at a file that is in no root, and is not declared. */
  public static final String HAS_STRAY = "it has loaded a class from outside its build";

  private final Listener listener;
  private State state = State.WAITING;
  private String unableInCensus = Census.CANNOT_SEED + "its standard error tells";
  private boolean hasCode;
  private boolean isComplete;

  public Standing(Listener listener) {
    this.listener = listener;
  }

  /** Only a state that outranks the present one counts, and no run that is over gets seeded. */
  public synchronized void reach(State next, String detail) {
    if (next.compareTo(state) < 0 && (next != State.SEEDED || isOpen())) {
      state = next;
      listener.changed(next, detail);
    }
  }

  /** It can publish nothing more. Tells whether that is news, which the listener has heard. */
  public synchronized boolean giveUp(String why) {
    boolean isNews = !hasGivenUp();
    reach(State.UNABLE, why);
    return isNews;
  }

  /** It stops, as its container's memory is nearly full. A run that has ended keeps its note. */
  public synchronized void runOutOfRoom() {
    if (isOpen()) {
      unableInCensus = Census.NO_ROOM_TO_SEED;
      giveUp(SeedingRoom.TOO_LITTLE);
    }
  }

  /** The same for a cause that lies in a file, which only the advice may name. */
  public synchronized boolean giveUpAtAFile(String why, String advice) {
    boolean isNews = !hasGivenUp();
    if (isNews) {
      state = State.UNABLE;
      unableInCensus = Census.CANNOT_SEED + withoutTheFile(why);
      listener.gaveUpAtAFile(why, advice);
    }
    return isNews;
  }

  /** What the cache is told of such a cause. */
  public static String withoutTheFile(String why) {
    return why + "; its standard error names the file";
  }

  public synchronized boolean hasGivenUp() {
    return state == State.UNABLE;
  }

  /** It has an entry for some method. */
  public synchronized void madeCode() {
    hasCode = true;
  }

  public synchronized boolean hasCode() {
    return hasCode;
  }

  /** At its exit it has saved all of the service that is hot, with or without evidence. */
  public synchronized void completed() {
    isComplete = true;
  }

  /** Its build was retired, with all that it had saved. */
  public synchronized void startOver() {
    state = state == State.SEEDED ? State.SAVING : state;
    hasCode = false;
  }

  /** Whether the final note may still come. */
  public synchronized boolean isOpen() {
    return state.compareTo(State.SAVING) >= 0;
  }

  public synchronized boolean isSeeded() {
    return state == State.SEEDED;
  }

  /** The bid, which is the guess from its output unless more is known. */
  public synchronized Stance stance(Stance guess) {
    if (state == State.UNABLE || state == State.FAILED) {
      return Stance.QUIT;
    }
    return hasCode && (isSeeded() || isComplete) ? Stance.DONE : guess;
  }

  /** What the nodes count it as. */
  public synchronized String inCensus() {
    if (state == State.UNABLE) {
      return unableInCensus;
    }
    return state == State.FAILED ? "has failed to seed" : Census.SEEDING;
  }
}
