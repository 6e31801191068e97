package fleetwarm.lab.net;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One end of some {@link Pipe}s, and the state of its link. Thread-safe. */
public final class Endpoint {
  /** The loopback address at which it finds every member's name. */
  public final String gateway;

  /** Where its node really listens; empty for the clients' machine. */
  public final String listen;

  /** Nodes on different sides cannot reach each other. The clients reach all. */
  public volatile int side;

  /** Added to all that it sends or receives. */
  public volatile int delayMs;

  /** An earlier machine of some member, to which that member's name still leads from here. */
  public volatile @Nullable Endpoint stale;

  private long nsPerByte;
  private int packetBytes = 1_500;
  private long freeAtNs = System.nanoTime();

  public Endpoint(String gateway, String listen) {
    this.gateway = gateway;
    this.listen = listen;
  }

  /** A machine that is no member, on a link with no faults. */
  public Endpoint() {
    this("127.0.0.1", "");
  }

  boolean reaches(Endpoint other) {
    return side == other.side || listen.isEmpty() || other.listen.isEmpty();
  }

  /** Both directions share the rate; 0 is no limit. */
  public synchronized void limit(int bytesPerSecond) {
    nsPerByte = bytesPerSecond == 0 ? 0 : TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
  }

  /** Lets bytes through one by one, at this rate. */
  public synchronized Endpoint trickling(int bytesPerSecond) {
    limit(bytesPerSecond);
    packetBytes = 1;
    return this;
  }

  /** How many bytes cross its link together. */
  synchronized int mostAtOnce(int wanted) {
    return nsPerByte > 0 ? packetBytes : wanted;
  }

  /** Books the link for these bytes, and returns how long it is until they are through. */
  synchronized long book(int bytes) {
    long nowNs = System.nanoTime();
    freeAtNs = Math.max(freeAtNs, nowNs) + bytes * nsPerByte;
    return freeAtNs - nowNs;
  }

  public void mend() {
    side = 0;
    delayMs = 0;
    stale = null;
    limit(0);
  }
}
