package fleetwarm.client;

import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Hash;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Makes equal chunks one object, so that a part stands once in memory however many queued publishes
 * have it. It keeps no chunk alive itself. Any thread may call it.
 */
final class ChunkPool {
  private final Map<Hash, WeakReference<Chunk>> chunks = new WeakHashMap<>();

  synchronized Chunk intern(Chunk chunk) {
    WeakReference<Chunk> reference = chunks.get(chunk.hash());
    Chunk known = reference == null ? null : reference.get();
    if (known != null) {
      return known;
    }
    // A put alone would keep the old key, which the new chunk does not hold on to.
    chunks.remove(chunk.hash());
    chunks.put(chunk.hash(), new WeakReference<>(chunk));
    return chunk;
  }
}
