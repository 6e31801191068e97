package fleetwarm.node.serve;

import fleetwarm.node.replica.View;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Latches;
import fleetwarm.node.store.Release;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Epochs;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Onlooker;
import fleetwarm.protocol.Request.Follow;
import fleetwarm.protocol.Scope;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Keeps a revoked build's code from its followers, and tells them why. A revocation is a note, so
 * an answer that has all saved entries knows of it. It is looked up as each answer or heartbeat
 * leaves: in the feed it would come after the code. A build is revoked too if the stand-in of its
 * {@link Release} is, whichever of the two came first. Any thread may call it.
 */
final class Revocations {
  private static final Answer JUST_RETIRED =
      new Answer.Refused(Answer.Reason.BUSY, "the build has just been retired");

  private enum State {
    ALLOWED,
    REVOKED,
    RETIRED
  }

  private record Reading(
      Holding build, boolean isRevoked, List<Hash> standIns, boolean hasTraits) {}

  private final Shelf shelf;
  private final Consumer<Hash> onFound;
  private final Map<Hash, Reading> readings = new ConcurrentHashMap<>();

  /**
   * {@code onFound} is told of a build that only its release revokes. Store its own revocation
   * then, for the nodes of earlier releases, and since a retire drops what tells its release.
   */
  Revocations(Shelf shelf, Consumer<Hash> onFound) {
    this.shelf = shelf;
    this.onFound = onFound;
  }

  /** The same as {@link #has} for a build whose record is at hand. */
  boolean cover(BuildRecord build) {
    return build.notes().revoked()
        || (build.release().standIns().stream().anyMatch(this::has) && has(build.fingerprint()));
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
      boolean isRevoked = Latches.highest(shelf, id, Note.Kind.REVOKED) % 2 == 1;
      Release release = BuildRecord.readRelease(shelf, build);
      // A retire may have emptied the listings since the build was read.
      if (!isRevoked && !shelf.hasEntries(id)) {
        return State.RETIRED;
      }
      reading =
          new Reading(
              build,
              isRevoked,
              isRevoked ? List.of() : release.standIns(),
              !release.code().isEmpty());
      readings.put(id.fingerprint(), reading);
    }
    if (reading.standIns.stream().anyMatch(this::has)) {
      reading = new Reading(build, /* isRevoked= */ true, List.of(), reading.hasTraits);
      readings.put(id.fingerprint(), reading);
      onFound.accept(id.fingerprint());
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
      State state = stateOf(build);
      return switch (state == State.ALLOWED && isAboutToBe(fingerprint) ? State.REVOKED : state) {
        case ALLOWED -> found;
        case REVOKED ->
            new Answer.Refused(
                view.isComplete() ? Answer.Reason.INVALID : Answer.Reason.NOT_READY,
                "the build is revoked");
        case RETIRED -> JUST_RETIRED;
      };
    };
  }

  /** A fetch reads the disk, which has a build's first code and traits before the shelf tells. */
  private boolean isAboutToBe(Hash fingerprint) {
    Reading reading = readings.get(fingerprint);
    return (reading == null || !reading.hasTraits)
        && BuildRecord.readRelease(shelf, shelf.build(fingerprint)).standIns().stream()
            .anyMatch(this::has);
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
