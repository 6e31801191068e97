package fleetwarm.node.store;

import fleetwarm.node.disk.Batch;
import fleetwarm.protocol.Hash;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/** The changes that will share one fsync, and who waits for it. */
final class Commit {
  /** New entries that get a record of their own, and who is told its number. */
  record Apart(BuildId build, List<Hash> names, LongConsumer onLogged) {}

  final Batch batch = new Batch();
  final Map<Item, byte[]> items = new HashMap<>();
  final List<Runnable> waiters = new ArrayList<>();

  /** The builds that changed, each with the names of its new entries that are not apart. */
  final Map<BuildId, List<Hash>> names = new LinkedHashMap<>();

  final List<Apart> apart = new ArrayList<>();

  /** Which build each new record of the log is of; filled when the commit starts. */
  final Map<Long, BuildId> records = new LinkedHashMap<>();

  /** The names of the notes that it writes for each build. */
  final Map<BuildId, Set<String>> notes = new HashMap<>();

  /** The last value of each of the node's own notes; put in the batch when the commit starts. */
  final Map<String, byte[]> ownNotes = new LinkedHashMap<>();

  /** Whether it must take place even if it changes nothing. */
  boolean isWanted;

  List<Hash> namesOf(BuildId build) {
    return names.computeIfAbsent(build, changed -> new ArrayList<>());
  }

  boolean isEmpty() {
    return batch.changes().isEmpty() && ownNotes.isEmpty() && !isWanted;
  }
}
