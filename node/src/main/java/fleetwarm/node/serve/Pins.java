package fleetwarm.node.serve;

import fleetwarm.node.replica.Replica;
import fleetwarm.node.store.Latches;
import fleetwarm.node.store.Release;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request.Publish;
import fleetwarm.protocol.Request.Retire;
import fleetwarm.protocol.Scope;
import java.util.List;
import java.util.function.Consumer;

/**
 * Has a pin hold all builds of its {@link Release} against a retire. A node takes no pin while it
 * holds such a build, and tells the tool that asks for a hold of each pin that it took before.
 *
 * <p>A majority has the pin, and each of those knew the pinned build's release when it took it. A
 * majority knows the other build's release, so one node has all three. Any thread may call it.
 */
final class Pins {
  static final Answer.Refused TWIN_IS_HELD =
      new Answer.Refused(
          Answer.Reason.BUSY, "the members are voting on retiring a build of this release");

  /** It outbids whatever another node says of the build itself, and is never stored. */
  private static final BuildNotes SHARED =
      new BuildNotes(List.of(new Note(Note.Kind.PIN, "", Long.MAX_VALUE)));

  private final ReplicaThread replica;
  private final Shelf shelf;
  private final BuildRecords records;
  private final Readings readings;
  private final BuildCache<Boolean> pins;

  Pins(ServingContext context, BuildRecords records, Readings readings) {
    this.records = records;
    this.readings = readings;
    replica = context.replica();
    shelf = context.shelf();
    pins =
        new BuildCache<>(
            16 << 20,
            build -> Latches.highest(shelf, build.id(), Note.Kind.PIN) % 2 == 1,
            any -> 0);
  }

  /** Goes on with a pin once this node has all that was saved of its build, and else at once. */
  void whenCurrent(Publish publish, Runnable then, Consumer<Answer> onRefusal) {
    if (pins(publish)) {
      replica.completeView(publish.fingerprint(), view -> then.run(), onRefusal::accept);
    } else {
      then.run();
    }
  }

  /** Call it on the replica's thread, in the step that would store the publish. */
  boolean meetsARetire(Publish publish, Replica node) {
    return pins(publish)
        && node.heldBuilds().stream()
            .anyMatch(held -> releaseOf(publish.fingerprint()).mayHold(releaseOf(held)));
  }

  /** Answers a step before the vote with the build as pinned, if another build's pin holds it. */
  void share(Retire step, Answer told, Reply reply) {
    if (step.step().compareTo(Retire.Step.HOLD) > 0 || !(told instanceof Answer.Retiring answer)) {
      reply.answer(told);
      return;
    }
    Hash build = answer.build().fingerprint();
    readings.run(
        reply::isAbandoned,
        () -> holdersOf(build),
        holders -> shareIfAnyStays(holders, answer, reply),
        reply::answer);
  }

  /** This node may have yet to pull an unpin that has just succeeded. */
  private void shareIfAnyStays(List<Hash> holders, Answer.Retiring answer, Reply reply) {
    if (holders.isEmpty()) {
      reply.answer(answer);
      return;
    }
    NodeStatus.Build build = answer.build();
    Answer pinned =
        new Answer.Retiring(
            answer.receipt(), answer.token(), build.with(build.notes().and(SHARED)));
    replica.completeView(
        holders.get(0),
        view -> {
          if (pins.of(shelf.build(holders.get(0)))) {
            reply.answer(pinned);
          } else {
            shareIfAnyStays(holders.subList(1, holders.size()), answer, reply);
          }
        },
        refusal -> reply.answer(pinned));
  }

  private List<Hash> holdersOf(Hash build) {
    Release release = releaseOf(build);
    String owner = Scope.ownerOf(build);
    return shelf.builds().stream()
        .filter(other -> other.entries() > 0 && !other.id().fingerprint().equals(build))
        .filter(other -> Scope.ownerOf(other.id().fingerprint()).equals(owner))
        .filter(other -> pins.of(other) && records.of(other).release().mayHold(release))
        .map(other -> other.id().fingerprint())
        .toList();
  }

  private Release releaseOf(Hash build) {
    return records.of(shelf.build(build)).release();
  }

  private static boolean pins(Publish publish) {
    return publish.entries().stream()
        .map(entry -> entry.label())
        .anyMatch(
            label -> label.routine().equals(Note.Kind.PIN.routine()) && label.hotness() % 2 == 1);
  }
}
