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
 */
final class Stakes {
  private static final String NOTE = "votes";

  private final Store store;
  private final Map<Long, Stake> latest = new LinkedHashMap<>();
  private final Map<Long, Stake> told = new LinkedHashMap<>();

  Stakes(Store store) {
    this.store = store;
    byte[] saved = store.shelf().note(NOTE);
    if (saved != null) {
      Lists.read(new ByteReader(saved), Stake::read)
          .forEach(vote -> latest.put(vote.attempt(), vote));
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
      write(() -> told.put(stake.attempt(), stake));
    }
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
    ByteWriter out = new ByteWriter();
    Lists.write(out, latest.values().stream().filter(Stake::isVote).toList(), Stake::write);
    store.writeNote(NOTE, out.toByteArray());
    store.whenDurable(whenDurable);
  }
}
