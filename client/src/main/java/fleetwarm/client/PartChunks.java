package fleetwarm.client;

import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Part;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns parts into chunks. One that repeats is hashed once, and stands once in the queue's memory.
 * Any thread may call it.
 */
final class PartChunks {
  private static final int MAX_BYTES = 8 << 20;
  private static final int CHUNK_OVERHEAD = 192;

  private final Map<ByteBuffer, Chunk> known = new HashMap<>();
  private int bytes;

  synchronized Chunk of(List<byte[]> claims) {
    byte[] encoded = Part.encode(claims);
    ByteBuffer key = ByteBuffer.wrap(encoded);
    Chunk chunk = known.get(key);
    if (chunk == null) {
      if (bytes > MAX_BYTES) {
        known.clear();
        bytes = 0;
      }
      chunk = Chunk.of(encoded);
      known.put(key, chunk);
      bytes += encoded.length + CHUNK_OVERHEAD;
    }
    return chunk;
  }
}
