package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Lists;
import fleetwarm.node.store.Store;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node's votes on the disk. Peers are told of a vote, or its end, once it is durable.
 *
 * <p>Each run signs the votes that it keeps. An earlier release does not, and acknowledges
 * publishes in spite of them. So after a run of one they are forgotten, as if with the disk.
 */
final class Stakes {
  private static final String NOTE = "votes";

  private final Store store;
  private final long run;
  private final Map<Long, Stake> latest = new LinkedHashMap<>();
  private final Map<Long, Stake> told = new LinkedHashMap<>();

  /** The current run must go to the disk in the same commit. */
  Stakes(Store store, Runs runs) {
    this.store = store;
    run = runs.current();
    byte[] saved = store.shelf().note(NOTE);
    if (saved != null) {
      ByteReader in = new ByteReader(saved);
      List<Stake> votes = Lists.read(in, Stake::read);
      if (in.remaining() == 0 || runs.follows(in.unsigned())) {
        votes.forEach(vote -> latest.put(vote.attempt(), vote));
      }
      if (!votes.isEmpty()) {
        writeNote();
      }
    }
    told.putAll(latest);
  }

  List<Stake> all() {
    return List.copyOf(latest.values());
  }

  List<Stake> told() {
    return List.copyOf(told.values());
  }

  @Nullable Stake of(long attempt) {
    return latest.get(attempt);
  }

  void put(Stake stake) {
    latest.put(stake.attempt(), stake);
    told.put(stake.attempt(), stake.asHold());
    if (stake.isVote()) {
      write(() -> told.replace(stake.attempt(), stake));
    }
  }

  /** Whether peers may have heard that this is a vote. */
  boolean isTold(Stake vote) {
    return vote.equals(told.get(vote.attempt()));
  }

  /** Tells of its end at once, though the disk may hang. Its build's epoch must not have ended. */
  void withdraw(Stake untold) {
    told.remove(untold.attempt());
  }

  /** An epoch that was raised before this shows in the log before the stake is gone. */
  void remove(Stake stake) {
    latest.remove(stake.attempt());
    Runnable forget = () -> told.remove(stake.attempt());
    if (stake.isVote()) {
      write(forget);
    } else {
      store.whenDurable(forget);
    }
  }

  private void write(Runnable whenDurable) {
    writeNote();
    store.whenDurable(whenDurable);
  }

  private void writeNote() {
    ByteWriter out = new ByteWriter();
    Lists.write(out, latest.values().stream().filter(Stake::isVote).toList(), Stake::write);
    store.writeNote(NOTE, out.unsigned(run).toByteArray());
  }
}
