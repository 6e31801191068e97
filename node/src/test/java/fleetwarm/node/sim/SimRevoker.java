package fleetwarm.node.sim;

import static fleetwarm.node.sim.Promises.check;
import static fleetwarm.node.sim.SimCanary.BUILD;

import fleetwarm.client.PublishAttempt;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Revocation;
import java.util.List;
import java.util.Map;

/** An operator who revokes the canary's build, and knows what answers must say from then on. */
final class SimRevoker {
  boolean isSaved;
  int checkedAnswers;

  private final World world;
  private final SimCanary canary;
  private final int members;
  private boolean hasBegun;

  SimRevoker(World world, SimCanary canary, int members) {
    this.world = world;
    this.canary = canary;
    this.members = members;
  }

  /** It tries until a majority has saved it, and always names the first epoch. */
  void revoke() {
    hasBegun = true;
    Chunk chunk = Revocation.NOTE.chunk();
    List<Entry> entries = List.of(Revocation.entryOf(BUILD));
    PublishAttempt attempt = new PublishAttempt(entries, Map.of(chunk.hash(), chunk), members, 0);
    canary.sendToAll(
        new Request.Publish(BUILD, 0, entries, List.of(chunk)),
        answer -> {
          attempt.answered(0, answer);
          if (!isSaved && attempt.state() == PublishAttempt.State.SAVED) {
            isSaved = true;
            world.trace("the revocation is saved");
            fetch();
          }
        });
    world.after(
        300,
        () -> {
          if (!isSaved) {
            revoke();
          }
        });
  }

  private void fetch() {
    if (canary.saved.isEmpty()) {
      return;
    }
    canary.sendToAll(
        new Request.FetchRoutine(
            BUILD, canary.saved.get(canary.saved.size() - 1).routine(), "a", 1_000),
        answer ->
            check(
                !(answer instanceof Answer.Found found)
                    || found.truncated()
                    || found.entries().isEmpty(),
                () -> "a fetch brings revoked code"));
  }

  /** Checks a whole answer to a poll, as it leaves its node. */
  void checkAnswer(boolean wasSavedWhenAsked, Answer.Segments head) {
    check(hasBegun || !head.isRevoked(), () -> "nobody has revoked the build");
    if (wasSavedWhenAsked) {
      checkedAnswers++;
      check(head.isRevoked(), () -> "an answer hides the revocation");
    }
  }
}
