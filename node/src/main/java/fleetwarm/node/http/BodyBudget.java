package fleetwarm.node.http;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes of all requests that are arriving or unanswered, and of fetched entries on their
 * way out. A body is charged as it arrives, not as it is announced, and large ones leave room for
 * polls and for peers.
 */
final class BodyBudget {
  private static final long ALL_BYTES = 64 << 20;
  private static final long LARGE_BODIES_BYTES = 48 << 20;
  private static final int SMALL_BODY_BYTES = 256 << 10;

  private final AtomicLong taken = new AtomicLong();

  boolean tryTake(int bytes, int ofBodyBytes) {
    long limit = ofBodyBytes <= SMALL_BODY_BYTES ? ALL_BYTES : LARGE_BODIES_BYTES;
    if (taken.addAndGet(bytes) <= limit) {
      return true;
    }
    giveBack(bytes);
    return false;
  }

  void giveBack(int bytes) {
    taken.addAndGet(-bytes);
  }
}
