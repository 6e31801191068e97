package fleetwarm.node.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Closes a connection that stays too long in one phase. The limit is on the whole phase, so bytes
 * that trickle in or out do not extend it. Only a caller with a key, whose link may be slow, gets
 * more time for headway. It stands before the HTTP decoder, to see the first byte.
 */
final class Deadline extends ChannelInboundHandlerAdapter {
  private static final long IDLE_MS = 120_000;
  private static final long READ_MS = 3_000;
  private static final long BODY_BYTES_PER_MS = 1_024;
  private static final long ANSWER_MS = 60_000;
  private static final long LINGER_MS = 500;
  private static final long MORE_READ_MS = 15_000;
  private static final long HEADWAY_BYTES = 8 << 10;

  private final Channel channel;
  private @Nullable Future<?> timer;
  private long checkNs;
  private long deadlineNs;
  private boolean idle = true;
  private @Nullable LongSupplier moved;
  private long movedBefore;
  private long renewalMs;

  Deadline(Channel channel) {
    this.channel = channel;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    disarm();
    context.fireChannelInactive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (idle) {
      idle = false;
      allow(READ_MS);
    }
    context.fireChannelRead(bytes);
  }

  /** The time that a body of this size has, unless its headway earns it more. */
  static long usualMs(int bytes) {
    return READ_MS + bytes / BODY_BYTES_PER_MS;
  }

  void expectBody(int bytes) {
    deadlineNs += TimeUnit.MILLISECONDS.toNanos(bytes / BODY_BYTES_PER_MS);
  }

  /** Lets a body take longer, for as long as this count of its bytes keeps growing. */
  void followBody(LongSupplier bytes) {
    follow(bytes, MORE_READ_MS);
  }

  /** The same for an answer. */
  void followAnswer(LongSupplier bytes) {
    follow(bytes, ANSWER_MS);
  }

  private void follow(LongSupplier bytes, long ms) {
    moved = bytes;
    movedBefore = bytes.getAsLong();
    renewalMs = ms;
  }

  void answering() {
    allow(ANSWER_MS);
  }

  void answered() {
    idle = true;
    allow(IDLE_MS);
  }

  /** Closing at once, with input unread, would reset the connection and destroy the refusal. */
  void linger() {
    idle = false;
    allow(LINGER_MS);
  }

  /** Sets the timer anew only if it would be late, so most requests leave it alone. */
  private void allow(long ms) {
    moved = null;
    deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(ms);
    if (timer == null || deadlineNs - checkNs < 0) {
      arm();
    }
  }

  private void arm() {
    disarm();
    if (channel.isActive()) {
      checkNs = deadlineNs;
      timer =
          channel
              .eventLoop()
              .schedule(this::check, checkNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  private void disarm() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  private void check() {
    if (System.nanoTime() - deadlineNs < 0) {
      arm();
    } else if (moved != null && moved.getAsLong() - movedBefore >= HEADWAY_BYTES) {
      movedBefore = moved.getAsLong();
      deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(renewalMs);
      arm();
    } else {
      var unused = channel.close();
    }
  }
}
