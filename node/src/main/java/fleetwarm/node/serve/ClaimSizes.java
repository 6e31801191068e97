package fleetwarm.node.serve;

import fleetwarm.codec.MalformedException;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.PartChunk;
import fleetwarm.protocol.Request;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.function.Function;

/**
 * Keeps out the entries that no pack could hold. A part counts whether the request carries it or
 * the store has it. It belongs to the replica thread.
 */
final class ClaimSizes {
  private static final int REMEMBERED = 65_536;

  private final Map<Hash, Long> byPart = new HashMap<>();

  /** Throws {@link MalformedException}. The store must not change until it takes the publish. */
  void check(Request.Publish publish, Store store) {
    BuildId build = store.build(publish.fingerprint()).id();
    Map<Hash, byte[]> sent = new HashMap<>();
    publish.chunks().forEach(chunk -> sent.put(chunk.hash(), chunk.bytes()));
    Map<Hash, Long> inRequest = new HashMap<>();
    Function<Hash, Long> measure = part -> sizeOf(part, sent, build, store);
    for (Entry entry : publish.entries()) {
      // A part that is named twice counts once, which only matters near the limit.
      if (sum(entry.parts(), inRequest, measure) > Limits.ENTRY_CLAIM_BYTES) {
        PartChunk.checkEntrySize(sum(new HashSet<>(entry.parts()), inRequest, measure));
      }
    }
  }

  /** Stops past the limit. */
  private static long sum(
      Collection<Hash> parts, Map<Hash, Long> sizes, Function<Hash, Long> measure) {
    long sum = 0;
    for (Hash part : parts) {
      sum += sizes.computeIfAbsent(part, measure);
      if (sum > Limits.ENTRY_CLAIM_BYTES) {
        break;
      }
    }
    return sum;
  }

  /** 0 for a part that is missing, without which nothing is stored. */
  private long sizeOf(Hash part, Map<Hash, byte[]> sent, BuildId build, Store store) {
    Long known = byPart.get(part);
    if (known != null) {
      return known;
    }
    byte[] chunk = sent.containsKey(part) ? sent.get(part) : store.chunk(build, part);
    if (chunk == null) {
      return 0;
    }
    if (byPart.size() == REMEMBERED) {
      byPart.clear();
    }
    long size = PartChunk.decodedSize(chunk);
    byPart.put(part, size);
    return size;
  }
}
