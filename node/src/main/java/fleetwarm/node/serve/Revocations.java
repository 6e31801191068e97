package fleetwarm.node.serve;

import fleetwarm.node.replica.View;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Latches;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Epochs;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Onlooker;
import fleetwarm.protocol.Request.Follow;
import fleetwarm.protocol.Scope;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Keeps a revoked build's code from its followers, and tells them why. A revocation is a note, so
 * an answer that has all saved entries knows of it. It is looked up as each answer or heartbeat
 * leaves: in the feed it would come after the code. Any thread may call it.
 */
final class Revocations {
  private static final Answer JUST_RETIRED =
      new Answer.Refused(Answer.Reason.BUSY, "the build has just been retired");

  private enum State {
    ALLOWED,
    REVOKED,
    RETIRED
  }

  private record Reading(Holding build, boolean isRevoked) {}

  private final Shelf shelf;
  private final Map<Hash, Reading> readings = new ConcurrentHashMap<>();

  Revocations(Shelf shelf) {
    this.shelf = shelf;
  }

  boolean has(Hash fingerprint) {
    return stateOf(shelf.build(fingerprint).id()) == State.REVOKED;
  }

  /** It reads the store only if the build has changed. */
  private State stateOf(BuildId id) {
    Holding build = shelf.build(id.fingerprint());
    if (!build.id().equals(id)) {
      return State.RETIRED;
    } else if (build.entries() == 0) {
      readings.remove(id.fingerprint());
      return State.ALLOWED;
    }
    Reading reading = readings.get(id.fingerprint());
    if (reading == null || !reading.build.equals(build)) {
      long highest = Latches.highest(shelf, id, Note.Kind.REVOKED);
      // A retire may have emptied the listings since the build was read.
      if (highest == 0 && !shelf.hasEntries(id)) {
        return State.RETIRED;
      }
      reading = new Reading(build, highest % 2 == 1);
      readings.put(id.fingerprint(), reading);
    }
    return reading.isRevoked ? State.REVOKED : State.ALLOWED;
  }

  /** A tool may still look at the code. */
  Reply guard(Follow follow, Reply reply) {
    return Onlooker.isMarked(follow.cohort()) ? reply : new Guarded(follow, reply);
  }

  /**
   * Refuses a fetch of a revoked build. Only a complete view can rule out an earlier release's
   * lift.
   */
  Function<View, Answer> guard(Hash fingerprint, Function<View, Answer> fetch) {
    return view -> {
      BuildId build = shelf.build(fingerprint).id();
      Answer found = fetch.apply(view);
      return switch (stateOf(build)) {
        case ALLOWED -> found;
        case REVOKED ->
            new Answer.Refused(
                view.isComplete() ? Answer.Reason.INVALID : Answer.Reason.NOT_READY,
                "the build is revoked");
        case RETIRED -> JUST_RETIRED;
      };
    };
  }

  private final class Guarded implements Reply {
    private final Follow follow;
    private final Reply reply;
    private final AtomicBoolean isEnded = new AtomicBoolean();

    Guarded(Follow follow, Reply reply) {
      this.follow = follow;
      this.reply = reply;
    }

    /** Any other refusal may be of a node that is behind, and lacks an earlier release's lift. */
    @Override
    public void answer(Answer answer) {
      boolean isCurrent =
          !(answer instanceof Answer.Refused refused) || refused.reason() == Answer.Reason.FULL;
      if (!(isCurrent && endIfRevoked()) && !isEnded.getAndSet(true)) {
        reply.answer(answer instanceof Answer.Segments head ? head.after(purges()) : answer);
      }
    }

    @Override
    public void send(Answer.Segments head, Stretch stretch) {
      sendOf(shelf.build(follow.fingerprint()).id(), head, stretch);
    }

    /**
     * An earlier release's purge ends a revocation, so the next epoch says nothing of this code.
     */
    @Override
    public void sendOf(BuildId build, Answer.Segments head, Stretch stretch) {
      State state = stateOf(build);
      if (state == State.ALLOWED && !isEnded.getAndSet(true)) {
        reply.send(head.after(Epochs.purgesBefore(build.epoch())), stretch);
        return;
      }
      stretch.release().run();
      if (!isEnded.getAndSet(true)) {
        reply.answer(state == State.REVOKED ? revoked() : JUST_RETIRED);
      }
    }

    /** The feed may leave the note out, as it does a second one with the same text. */
    @Override
    public void heartbeat() {
      if (!endIfRevoked() && !isEnded.get()) {
        reply.heartbeat();
      }
    }

    private Answer revoked() {
      return Answer.Segments.revoked(follow.cursor()).after(purges());
    }

    private long purges() {
      return Epochs.purgesBefore(shelf.build(follow.fingerprint()).id().epoch());
    }

    private boolean endIfRevoked() {
      boolean isRevoked = has(follow.fingerprint());
      if (isRevoked && !isEnded.getAndSet(true)) {
        reply.answer(revoked());
      }
      return isRevoked;
    }

    @Override
    public Scope scope() {
      return reply.scope();
    }

    @Override
    public boolean isReader() {
      return reply.isReader();
    }

    @Override
    public long caller() {
      return reply.caller();
    }

    @Override
    public boolean isAbandoned() {
      return isEnded.get() || reply.isAbandoned();
    }

    @Override
    public void countIn(AtomicInteger open) {
      reply.countIn(open);
    }

    @Override
    public <T> void listIn(Map<Object, T> open, T value) {
      reply.listIn(open, value);
    }
  }
}
