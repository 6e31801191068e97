package fleetwarm.node.serve;

import fleetwarm.node.replica.Replica;
import fleetwarm.node.store.Holding;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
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
  private final BuildCache<Long> pins;
  private final Changes changes;

  /** The builds that have had a pin, by their owner. */
  private final Map<String, Set<Hash>> everPinned = new HashMap<>();

  Pins(ServingContext context, BuildRecords records, Readings readings) {
    this.records = records;
    this.readings = readings;
    replica = context.replica();
    shelf = context.shelf();
    pins =
        new BuildCache<>(
            16 << 20, build -> Latches.highest(shelf, build.id(), Note.Kind.PIN), any -> 0);
    changes = new Changes(shelf, this::enter);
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

  /** Adds the pins that would hold the build to the answer to a step before the vote. */
  void share(Retire step, Answer told, Reply reply) {
    if (step.step().compareTo(Retire.Step.HOLD) > 0 || !(told instanceof Answer.Retiring answer)) {
      reply.answer(told);
      return;
    }
    readings.run(
        reply::isAbandoned,
        () -> twinsPinsOf(answer.build().fingerprint()),
        twins -> confirm(twins, with(new BuildNotes(twins), answer), reply),
        reply::answer);
  }

  /**
   * A tool of an earlier release heeds only the build's own pin. It is told of one only if this
   * node can make sure that it has missed no unpin. Any other takes each twin's highest number.
   */
  private void confirm(List<Note> twins, Answer.Retiring answer, Reply reply) {
    List<Note> left = twins.stream().dropWhile(twin -> twin.number() % 2 == 0).toList();
    if (left.isEmpty()) {
      reply.answer(answer);
      return;
    }
    Hash twin = Hash.parse(left.get(0).text());
    replica.completeView(
        twin,
        view -> {
          if (view.isComplete() && pins.of(shelf.build(twin)) % 2 == 1) {
            reply.answer(with(SHARED, answer));
          } else {
            confirm(left.subList(1, left.size()), answer, reply);
          }
        },
        refusal -> reply.answer(answer));
  }

  private static Answer.Retiring with(BuildNotes more, Answer.Retiring answer) {
    NodeStatus.Build build = answer.build();
    return new Answer.Retiring(
        answer.receipt(), answer.token(), build.with(build.notes().and(more)));
  }

  private List<Note> twinsPinsOf(Hash build) {
    Release release = releaseOf(build);
    return everPinnedBeside(build).stream()
        .filter(other -> other.entries() > 0 && !other.id().fingerprint().equals(build))
        .filter(other -> pins.of(other) > 0 && records.of(other).release().mayHold(release))
        .map(other -> new Note(Note.Kind.TWINS_PIN, "" + other.id().fingerprint(), pins.of(other)))
        .toList();
  }

  private synchronized List<Holding> everPinnedBeside(Hash build) {
    changes.catchUp();
    return everPinned.getOrDefault(Scope.ownerOf(build), Set.of()).stream()
        .map(shelf::build)
        .toList();
  }

  private void enter(Holding build) {
    Hash fingerprint = build.id().fingerprint();
    Set<Hash> own = everPinned.computeIfAbsent(Scope.ownerOf(fingerprint), any -> new TreeSet<>());
    if (build.entries() > 0 && pins.of(build) > 0) {
      own.add(fingerprint);
    } else {
      own.remove(fingerprint);
    }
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
