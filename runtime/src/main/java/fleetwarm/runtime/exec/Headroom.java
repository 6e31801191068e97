package fleetwarm.runtime.exec;

import java.lang.ref.SoftReference;

/**
 * Memory that the guest may not fill, so that it runs out before the runtime and the other threads
 * do. The host gives up a softly held block before it fails any thread's allocation, and the guest
 * may allocate again only once the block is back.
 */
final class Headroom {
  private static final int BYTES = 2 << 20;

  private SoftReference<byte[]> block = new SoftReference<>(null);

  /** Throws the host's {@link OutOfMemoryError} if the guest has filled its part of the heap. */
  void require() {
    if (block.get() == null) {
      block = new SoftReference<>(new byte[BYTES]);
    }
  }
}
