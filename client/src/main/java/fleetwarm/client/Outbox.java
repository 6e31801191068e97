package fleetwarm.client;

import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * The publishes that are not saved yet, oldest first, in bounded memory. The {@link Publisher}'s
 * lock guards it.
 */
final class Outbox {
  private static final int MAX_PUBLISHES = 65_536;
  private static final int MAX_BYTES = 64 << 20;

  /** A batch stops growing here, so that it is done well within one attempt. */
  private static final int BATCH_BYTES = 1 << 20;

  /** Publishes to send in one attempt, with all their chunks. */
  record Batch(List<Publication> publications, List<Entry> entries, Map<Hash, Chunk> chunks) {}

  private record Item(Publication publication, List<Chunk> chunks) {}

  private final Deque<Item> items = new ArrayDeque<>();
  private final IdentityHashMap<Chunk, Integer> uses = new IdentityHashMap<>();
  private long bytes;

  /** Returns whether there was room. */
  boolean add(Publication publication) {
    List<Chunk> chunks = publication.chunks();
    if (items.size() == MAX_PUBLISHES || bytes > MAX_BYTES) {
      return false;
    }
    Item item = new Item(publication, chunks);
    items.add(item);
    account(item, 1);
    return true;
  }

  boolean isEmpty() {
    while (!items.isEmpty() && items.getFirst().publication.state() != Publication.State.QUEUED) {
      account(items.removeFirst(), -1);
    }
    return items.isEmpty();
  }

  /** The oldest publishes. They stay here until their state is final. */
  Batch nextBatch(int maxEntries) {
    Batch batch = new Batch(new ArrayList<>(), new ArrayList<>(), new HashMap<>());
    long size = 0;
    for (Item item : items) {
      if (item.publication.state() != Publication.State.QUEUED) {
        continue;
      }
      size += item.publication.entry().encoded().length;
      for (Chunk chunk : item.chunks) {
        size += batch.chunks.containsKey(chunk.hash()) ? 0 : chunk.bytes().length;
      }
      if (batch.entries.size() == maxEntries || (size > BATCH_BYTES && !batch.entries.isEmpty())) {
        break;
      }
      batch.publications.add(item.publication);
      batch.entries.add(item.publication.entry());
      for (Chunk chunk : item.chunks) {
        batch.chunks.put(chunk.hash(), chunk);
      }
    }
    return batch;
  }

  void abandonAll() {
    for (Item item : items) {
      item.publication.end(Publication.State.ABANDONED, 0);
    }
  }

  /** Whether one request can carry these chunks. */
  static boolean fitsOneRequest(List<Chunk> chunks) {
    long size = 0;
    for (Chunk chunk : chunks) {
      size += chunk.bytes().length;
    }
    return size <= Limits.MESSAGE_CHUNK_BYTES;
  }

  /** Counts an item in or out. A chunk that many publishes share counts once. */
  private void account(Item item, int sign) {
    bytes += (long) sign * item.publication.entry().encoded().length;
    for (Chunk chunk : item.chunks) {
      int before = uses.getOrDefault(chunk, 0);
      if (before == 0 || before + sign == 0) {
        bytes += (long) sign * chunk.bytes().length;
      }
      if (before + sign == 0) {
        uses.remove(chunk);
      } else {
        uses.put(chunk, before + sign);
      }
    }
  }
}
