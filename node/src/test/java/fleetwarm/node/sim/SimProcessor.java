package fleetwarm.node.sim;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * The one core of a node's server, on which each connection, request and heartbeat takes time. It
 * models the order of the real {@code Door}, and the single queue that came before that.
 */
final class SimProcessor {
  // A hundred times the real costs, so that hundreds of followers stand for tens of thousands.
  static final long HEARTBEAT_MS = 3;
  static final long REQUEST_MS = 9;
  static final long CONNECTION_MS = 18;

  /** What the door spends on a new connection, whether or not that is then served. */
  private static final long ACCEPT_MS = 3;

  private static final int BACKLOG = 400;

  private record Job(long ms, BooleanSupplier isAbandoned, Runnable then) {}

  /** How long it has worked. */
  long busyMs;

  private final SimNode node;
  private final boolean hasDoor;
  private final Deque<Job> peers = new ArrayDeque<>();
  private final Deque<Job> inOrder = new ArrayDeque<>();
  private final Deque<Job> newestLast = new ArrayDeque<>();
  private int unaccepted;
  private boolean isWorking;

  SimProcessor(SimNode node, boolean hasDoor) {
    this.node = node;
    this.hasDoor = hasDoor;
    node.beforePeerRequest = answer -> add(hasDoor ? peers : inOrder, 1, answer);
  }

  /** Work for a connection that it has. */
  void serve(long ms, Runnable then) {
    add(inOrder, ms, then);
  }

  /** A new connection with its request. The kernel drops it if its queue is full. */
  void connect(BooleanSupplier isAbandoned, Runnable then) {
    if (unaccepted == BACKLOG) {
      return;
    }
    unaccepted++;
    Job first = new Job(CONNECTION_MS + REQUEST_MS, isAbandoned, then);
    serve(
        hasDoor ? ACCEPT_MS : first.ms(),
        () -> {
          unaccepted--;
          if (hasDoor) {
            newestLast.add(first);
          } else {
            then.run();
          }
        });
  }

  private void add(Deque<Job> queue, long ms, Runnable then) {
    queue.add(new Job(ms, () -> false, then));
    if (!isWorking) {
      isWorking = true;
      node.after(0, this::work);
    }
  }

  private void work() {
    newestLast.removeIf(job -> job.isAbandoned().getAsBoolean());
    Job job =
        !peers.isEmpty()
            ? peers.remove()
            : !inOrder.isEmpty() ? inOrder.remove() : newestLast.pollLast();
    isWorking = job != null;
    if (isWorking) {
      busyMs += job.ms();
      node.after(
          job.ms(),
          () -> {
            job.then().run();
            work();
          });
    }
  }
}
