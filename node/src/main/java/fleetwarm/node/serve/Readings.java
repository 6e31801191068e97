package fleetwarm.node.serve;

import fleetwarm.node.disk.DiskException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Answer.Reason;
import fleetwarm.protocol.Answer.Refused;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;

/**
 * Runs the requests that only read. It bounds how many wait, skips those whose caller has hung up,
 * and turns a bug into a refusal. A failed disk or a lack of memory still stops the node. Any
 * thread may call it.
 */
final class Readings {
  private static final Refused TOO_MANY = new Refused(Reason.BUSY, "too many requests are waiting");
  private static final Refused FAILED =
      new Refused(Reason.BUSY, "the request failed; see the node's log");

  private final Executor pool;
  private final int most;
  private final Logger log;
  private final AtomicInteger waiting = new AtomicInteger();

  /** The pool's other work waits for {@code width} of these at most. */
  Readings(Executor pool, int width, int most, Logger log) {
    this.pool = new Lane(pool, width);
    this.most = most;
    this.log = log;
  }

  void answer(Reply reply, Supplier<? extends Answer> read) {
    run(reply::isAbandoned, read, reply::answer, reply::answer);
  }

  /** Calls one of the two consumers, once. */
  <T> void run(
      BooleanSupplier isAbandoned,
      Supplier<T> read,
      Consumer<? super T> onResult,
      Consumer<? super Refused> onRefusal) {
    if (waiting.incrementAndGet() > most) {
      waiting.decrementAndGet();
      onRefusal.accept(TOO_MANY);
      return;
    }
    pool.execute(
        () -> {
          waiting.decrementAndGet();
          if (isAbandoned.getAsBoolean()) {
            onRefusal.accept(Turn.ABANDONED);
            return;
          }
          T result;
          try {
            result = read.get();
          } catch (DiskException e) {
            throw e;
          } catch (RuntimeException | StackOverflowError e) {
            log.error("a request failed", e);
            onRefusal.accept(FAILED);
            return;
          }
          onResult.accept(result);
        });
  }
}
