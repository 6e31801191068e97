package fleetwarm.node.serve;

import fleetwarm.node.replica.Replica;
import fleetwarm.node.replica.View;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Answer.Refused;
import fleetwarm.protocol.Hash;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The way to the replica and its store from other threads. Callbacks run on its thread. Clients'
 * requests wait in lanes, so that peers, ticks and the views for heartbeats pass them.
 */
public final class ReplicaThread {
  private static final int SHORT_ACTIONS = 16;

  private final Executor thread;
  private final Executor clientLane;
  private final Executor slowLane;
  private final Replica replica;
  private final Store store;

  public ReplicaThread(Executor thread, Replica replica, Store store) {
    this.thread = thread;
    clientLane = new Lane(thread, SHORT_ACTIONS);
    slowLane = new Lane(thread, 1);
    this.replica = replica;
    this.store = store;
  }

  public void withReplica(Consumer<Replica> action) {
    thread.execute(() -> action.accept(replica));
  }

  /** For a request that only asks, and so is dropped if its caller has gone. */
  void ask(Reply reply, Consumer<Replica> action) {
    forClient(
        replica -> {
          if (reply.isAbandoned()) {
            reply.answer(Turn.ABANDONED);
          } else {
            action.accept(replica);
          }
        });
  }

  void forClient(Consumer<Replica> action) {
    clientLane.execute(() -> action.accept(replica));
  }

  void withStore(Consumer<Store> action) {
    thread.execute(() -> action.accept(store));
  }

  /** Long actions wait in a lane of their own, so that reads and peers pass them. */
  void withReplicaAndStore(boolean isLong, BiConsumer<Replica, Store> action) {
    (isLong ? slowLane : clientLane).execute(() -> action.accept(replica, store));
  }

  void view(Consumer<View> onView) {
    thread.execute(() -> replica.view(onView));
  }

  void completeView(Hash build, Consumer<View> onView, Consumer<Refused> onRefusal) {
    clientLane.execute(() -> replica.completeView(build, onView, onRefusal));
  }

  void promptView(Consumer<View> onView, Consumer<Refused> onRefusal) {
    thread.execute(() -> replica.promptView(onView, onRefusal));
  }
}
