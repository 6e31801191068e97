package fleetwarm.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * One copy outside the heap of each frame that many clients get. Netty would otherwise copy a heap
 * array for every connection, and 800 downloads would hold 800 packs. A copy lives as long as its
 * array or its last write does.
 */
final class SharedFrames {
  private final Map<byte[], ByteBuffer> copies = new WeakHashMap<>();

  synchronized ByteBuf wrap(byte[] frame) {
    ByteBuffer copy =
        copies.computeIfAbsent(frame, key -> ByteBuffer.allocateDirect(key.length).put(key).flip());
    return Unpooled.wrappedBuffer(copy);
  }
}
