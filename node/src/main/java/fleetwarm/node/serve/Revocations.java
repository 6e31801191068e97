package fleetwarm.node.serve;

import fleetwarm.node.store.Holding;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Onlooker;
import fleetwarm.protocol.Request.Follow;
import fleetwarm.protocol.Scope;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps a revoked build's code from its followers, and tells them why. A revocation is a note, so
 * it ends every held poll, and an answer that has all saved entries has it too. It is looked up as
 * each answer leaves: in the feed it would come after the code. Any thread may call it.
 */
final class Revocations {
  private record Reading(Holding build, boolean isRevoked) {}

  private final Shelf shelf;
  private final Map<Hash, Reading> readings = new ConcurrentHashMap<>();

  Revocations(Shelf shelf) {
    this.shelf = shelf;
  }

  /** It reads the store only if the build has changed. */
  boolean has(Hash fingerprint) {
    Holding build = shelf.build(fingerprint);
    if (build.entries() == 0) {
      readings.remove(fingerprint);
      return false;
    }
    Reading reading = readings.get(fingerprint);
    if (reading == null || !reading.build.equals(build)) {
      long highest =
          shelf.listings(build.id(), Note.Kind.REVOKED.routine()).stream()
              .mapToLong(Listing::hotness)
              .max()
              .orElse(0);
      // A retire may have emptied the listings since the build was read.
      if (!shelf.build(fingerprint).id().equals(build.id())) {
        return true;
      }
      reading = new Reading(build, highest % 2 == 1);
      readings.put(fingerprint, reading);
    }
    return reading.isRevoked;
  }

  /** A tool may still look at the code. */
  Reply guard(Follow follow, Reply reply) {
    return Onlooker.isMarked(follow.cohort()) ? reply : new Guarded(follow, reply);
  }

  private final class Guarded implements Reply {
    private final Follow follow;
    private final Reply reply;

    Guarded(Follow follow, Reply reply) {
      this.follow = follow;
      this.reply = reply;
    }

    /** Any other refusal may be of a node that is behind, and has missed a lift. */
    @Override
    public void answer(Answer answer) {
      boolean isCurrent =
          !(answer instanceof Answer.Refused refused) || refused.reason() == Answer.Reason.FULL;
      boolean isRevoked = isCurrent && has(follow.fingerprint());
      reply.answer(isRevoked ? Answer.Segments.revoked(follow.cursor()) : answer);
    }

    @Override
    public void send(Answer.Segments head, Stretch stretch) {
      if (has(follow.fingerprint())) {
        stretch.release().run();
        reply.answer(Answer.Segments.revoked(follow.cursor()));
      } else {
        reply.send(head, stretch);
      }
    }

    @Override
    public int key() {
      return reply.key();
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
    public boolean isAbandoned() {
      return reply.isAbandoned();
    }

    @Override
    public void countIn(AtomicInteger open) {
      reply.countIn(open);
    }

    @Override
    public <T> void listIn(Map<Object, T> open, T value) {
      reply.listIn(open, value);
    }

    @Override
    public void heartbeat() {
      reply.heartbeat();
    }
  }
}
