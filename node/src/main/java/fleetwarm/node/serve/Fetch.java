package fleetwarm.node.serve;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Listing;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Answer.Found;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Limits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gathers entries with their chunks for one answer, within the limits of a message. */
final class Fetch {
  private static final int MAX_ENTRY_BYTES = 4 << 20;

  private final Shelf shelf;
  private final BuildId build;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Hash, Chunk> chunks = new LinkedHashMap<>();
  private long entryBytes;
  private long chunkBytes;

  private Fetch(Shelf shelf, BuildId build) {
    this.shelf = shelf;
    this.build = build;
  }

  static Found byName(Shelf shelf, Hash fingerprint, Hash name) {
    return new Fetch(shelf, shelf.build(fingerprint).id()).gather(List.of(name), 1);
  }

  /** One entry of each variant comes before a second one of any. */
  static Found byRoutine(Shelf shelf, BuildId build, String routine, Ranking ranking, int limit) {
    List<Hash> names = new ArrayList<>();
    List<Hash> twins = new ArrayList<>();
    for (Ranking.Variant variant : ranking.rank(shelf.listings(build, routine))) {
      names.add(variant.first().name());
      variant.listings().stream().skip(1).map(Listing::name).forEach(twins::add);
    }
    names.addAll(twins);
    return new Fetch(shelf, build).gather(names, limit);
  }

  private Found gather(List<Hash> names, int limit) {
    boolean truncated = names.size() > limit;
    for (Hash name : names.subList(0, Math.min(limit, names.size()))) {
      Entry entry = shelf.entry(build, name);
      if (entry != null && !add(entry)) {
        truncated = true;
        break;
      }
    }
    return new Found(entries, List.copyOf(chunks.values()), truncated);
  }

  /** Returns whether the entry fitted. One whose build is being retired is left out. */
  private boolean add(Entry entry) {
    List<Hash> named = new ArrayList<>(entry.parts());
    named.add(entry.code());
    Map<Hash, Chunk> more = new LinkedHashMap<>();
    entryBytes += entry.encoded().length;
    for (Hash hash : named) {
      if (!chunks.containsKey(hash) && !more.containsKey(hash)) {
        byte[] bytes = shelf.chunk(build, hash);
        if (bytes == null) {
          return true;
        }
        more.put(hash, new Chunk(hash, bytes));
        chunkBytes += bytes.length;
      }
      if (entryBytes > MAX_ENTRY_BYTES
          || chunkBytes > Limits.MESSAGE_CHUNK_BYTES
          || chunks.size() + more.size() > Limits.MESSAGE_CHUNKS) {
        return false;
      }
    }
    entries.add(entry);
    chunks.putAll(more);
    return true;
  }
}
