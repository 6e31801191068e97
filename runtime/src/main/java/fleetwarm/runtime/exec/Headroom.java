package fleetwarm.runtime.exec;

import java.lang.ref.SoftReference;

/**
 * The last of the host's heap, for when the runtime has outgrown its own part. The host gives up a
 * softly held block before it fails any thread's allocation, and the guest may allocate again only
 * once the block is back.
 */
final class Headroom {
  private static final int BYTES = 2 << 20;

  private SoftReference<byte[]> block = new SoftReference<>(null);

  boolean isFree() {
    try {
      require();
      return true;
    } catch (OutOfMemoryError e) {
      return false;
    }
  }

  /** Throws the host's {@link OutOfMemoryError} unless it is free. */
  void require() {
    if (block.get() == null) {
      block = new SoftReference<>(new byte[BYTES]);
    }
  }
}
