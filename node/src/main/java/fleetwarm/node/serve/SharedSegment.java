package fleetwarm.node.serve;

import fleetwarm.protocol.SealedSegment;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;

/**
 * A sealed segment, and one copy outside the heap of each of its frames that has been sent. Netty
 * would otherwise copy the array for every connection, and 800 downloads would hold 800 packs. A
 * copy is garbage as soon as its segment is and its last write has ended. Any thread may call.
 */
public final class SharedSegment {
  private final SealedSegment sealed;
  private final IdentityHashMap<byte[], ByteBuffer> copies = new IdentityHashMap<>(2);

  SharedSegment(SealedSegment sealed) {
    this.sealed = sealed;
  }

  public SealedSegment sealed() {
    return sealed;
  }

  /** The copy of one of this segment's frames. The caller must not change it. */
  public synchronized ByteBuffer copyOf(byte[] frame) {
    return copies
        .computeIfAbsent(frame, key -> ByteBuffer.allocateDirect(key.length).put(key).flip())
        .duplicate();
  }
}
