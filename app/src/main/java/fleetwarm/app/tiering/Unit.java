package fleetwarm.app.tiering;

import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.model.Routine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** What is compiled as one: a routine, or a routine from the head of one of its loops. */
final class Unit {
  private static final int TOLERATED_BREAKS = 2;

  final String name;

  /** Null until the guest has run it. Until then its offers are left untouched. */
  @Nullable Routine routine;

  int loopPc = Code.CALL_ENTRY;

  /** The units of a routine's loops. */
  final List<Unit> loops = new ArrayList<>(0);

  /** Entries that have not been to the gate, the most promising first. */
  final List<Offer> offers = new ArrayList<>(0);

  /** Code that waits for its claims, stands by, or is installed. */
  final List<Candidate> candidates = new ArrayList<>(0);

  @Nullable Candidate installed;

  /** The latest code to be refused or discarded. */
  @Nullable Candidate lastFailure;

  /** Interpreted calls, or for a loop backward jumps, since it last had code. */
  int heat;

  /** How many calls and jumps the interpreter was told to let pass. */
  int callsGranted;

  int jumpsGranted;

  /** Whether compiled callers have inlined it, so that its heat may be about to stop growing. */
  boolean inlined;

  /** The revision that code compiled here gets; see {@link Payload}. */
  int revision;

  /** How often code compiled here has been given up for its exits. */
  int wrongGuesses;

  /** How often installed code has been discarded because a claim broke. */
  int brokenClaims;

  boolean uncompilable;

  /** Only then can the cache have variants that it has not sent. */
  boolean wasInPack;

  boolean askedForVariants;

  /** Set by the guest thread when it asks for a compile; cleared when that is over or needless. */
  volatile boolean queued;

  /** Decides this instance's turn in the {@link Crowd}, and its order among equally hot units. */
  final int lot = ThreadLocalRandom.current().nextInt(Crowd.LOTS);

  /** Whether its heat is a good part of the way to hot, which it reached at {@link #wantedNs}. */
  boolean warm;

  long wantedNs;

  long queuedNs;

  /** Whether it is queued before it is hot, for the crowd's sake. */
  boolean early;

  /** The code last compiled here, if there is a cache to publish it to. */
  @Nullable Draft draft;

  Unit(String name) {
    this.name = name;
  }

  Routine routine() {
    return Objects.requireNonNull(routine);
  }

  /** Tells whether its facts change too often to be worth claiming. */
  boolean isUnsteady() {
    return brokenClaims >= TOLERATED_BREAKS;
  }

  /** Has the interpreter report the routine's next call. Loops report often enough. */
  void askForAttention() {
    if (loopPc == Code.CALL_ENTRY) {
      callsGranted -= Math.max(0, routine().callsUntilAttention);
      routine().callsUntilAttention = 0;
    }
  }

  void addOffer(Offer offer) {
    wasInPack |= offer.isFromPack();
    int offered = Payload.revision(offer.payload());
    int at = offers.size();
    while (at > 0 && Payload.revision(offers.get(at - 1).payload()) < offered) {
      at--;
    }
    offers.add(at, offer);
  }
}
