package fleetwarm.node.sim;

import static fleetwarm.node.sim.Promises.check;
import static fleetwarm.node.sim.SimCanary.BUILD;

import fleetwarm.client.PublishAttempt;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Epochs;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import java.util.List;
import java.util.Map;

/**
 * An operator who revokes the canary's build again and again, and ends that by a lift or a purge.
 * It repeats each step until that has succeeded, and knows what answers must say in between.
 */
final class SimRevoker {
  enum Phase {
    ALLOWED,
    CHANGING,
    REVOKED
  }

  /** What holds from one step to the next. */
  record Word(int step, Phase phase, long purges, long epoch) {}

  Word word = new Word(0, Phase.ALLOWED, 0, 0);
  boolean goesOn = true;
  int lifts;
  int checkedAnswers;

  private final World world;
  private final SimCanary canary;
  private final int members;
  private BuildNotes notes = BuildNotes.NONE;
  private long epoch;
  private long cluster;

  SimRevoker(World world, SimCanary canary, int members) {
    this.world = world;
    this.canary = canary;
    this.members = members;
  }

  void revoke() {
    if (goesOn) {
      enter(Phase.CHANGING);
      save(notes.set(Note.Kind.REVOKED), this::stayRevoked);
    }
  }

  private void stayRevoked() {
    enter(Phase.REVOKED);
    fetch();
    world.after(world.random.nextLong(4_000), world.chance(0.5) ? this::lift : this::purge);
  }

  private void lift() {
    enter(Phase.CHANGING);
    lifts++;
    save(notes.clear(Note.Kind.REVOKED, cluster), this::stayAllowed);
  }

  private void purge() {
    enter(Phase.CHANGING);
    SimRetirer purger = canary.retire(/* isPurge= */ true);
    world.after(
        SimCanary.RETIRE_MS + 1,
        () -> {
          epoch = Math.max(epoch, Math.max(canary.retiredTo, purger.seenEpoch));
          if (Epochs.purgesBefore(epoch) > word.purges()) {
            stayAllowed();
          } else {
            purge();
          }
        });
  }

  private void stayAllowed() {
    enter(Phase.ALLOWED);
    world.after(world.random.nextLong(3_000), this::revoke);
  }

  private void enter(Phase phase) {
    word = new Word(word.step() + 1, phase, Epochs.purgesBefore(epoch), epoch);
    world.trace("the operator is at " + word);
  }

  private void save(Note note, Runnable then) {
    List<Entry> entries = List.of(note.entry(BUILD, ""));
    PublishAttempt attempt =
        new PublishAttempt(entries, Map.of(note.chunk().hash(), note.chunk()), members, epoch);
    canary.sendToAll(
        new Request.Publish(BUILD, epoch, entries, List.of(note.chunk())),
        answer -> {
          attempt.answered(0, answer);
          if (answer instanceof Answer.Published published) {
            cluster = published.receipt().member().cluster();
          }
        });
    world.after(
        300,
        () -> {
          epoch = Math.max(epoch, attempt.epoch());
          if (attempt.state() == PublishAttempt.State.SAVED) {
            notes = new BuildNotes(List.of(note));
            then.run();
          } else {
            save(note, then);
          }
        });
  }

  private void fetch() {
    if (canary.saved.isEmpty()) {
      return;
    }
    Word asked = word;
    canary.sendToAll(
        new Request.FetchRoutine(
            BUILD, canary.saved.get(canary.saved.size() - 1).routine(), "a", 1_000),
        answer ->
            check(
                !asked.equals(word)
                    || !(answer instanceof Answer.Found found)
                    || found.truncated()
                    || found.entries().isEmpty(),
                () -> "a fetch brings revoked code"));
  }

  /** Checks a whole answer to a poll, as it leaves its node. */
  void checkAnswer(Word asked, Answer.Segments head, long nodesEpoch, long lowestEpochWhenAsked) {
    check(head.purges() >= asked.purges(), () -> "an answer hides a purge");
    // A node that has counted the votes of a retire alone gets the revocation from the voters.
    boolean mayLackIt = nodesEpoch > asked.epoch() && nodesEpoch > lowestEpochWhenAsked;
    if (asked.equals(word) && asked.phase() != Phase.CHANGING && !mayLackIt) {
      checkedAnswers++;
      check(
          head.isRevoked() == (asked.phase() == Phase.REVOKED),
          () -> "an answer contradicts " + asked);
    }
  }
}
