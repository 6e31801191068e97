package fleetwarm.lab.faults;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One end of the {@link Switchboard}'s connections, and the state of its link. Thread-safe. */
final class Endpoint {
  /** The loopback address at which it finds every member's name. */
  final String gateway;

  /** Where its node really listens; empty for the clients' machine. */
  final String listen;

  /** Nodes on different sides cannot reach each other. The clients reach all. */
  volatile int side;

  /** Added to all that it sends or receives. */
  volatile int delayMs;

  /** An earlier machine of some member, to which that member's name still leads from here. */
  volatile @Nullable Endpoint stale;

  private long nsPerByte;
  private long freeAtNs = System.nanoTime();

  Endpoint(String gateway, String listen) {
    this.gateway = gateway;
    this.listen = listen;
  }

  boolean reaches(Endpoint other) {
    return side == other.side || listen.isEmpty() || other.listen.isEmpty();
  }

  /** Both directions share the rate; 0 is no limit. */
  synchronized void limit(int bytesPerSecond) {
    nsPerByte = bytesPerSecond == 0 ? 0 : TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
  }

  synchronized boolean isLimited() {
    return nsPerByte > 0;
  }

  /** Books the link for these bytes, and returns how long it is until they are through. */
  synchronized long book(int bytes) {
    long nowNs = System.nanoTime();
    freeAtNs = Math.max(freeAtNs, nowNs) + bytes * nsPerByte;
    return freeAtNs - nowNs;
  }

  void mend() {
    side = 0;
    delayMs = 0;
    stale = null;
    limit(0);
  }
}
