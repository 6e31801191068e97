package fleetwarm.node;

import fleetwarm.node.disk.Descriptors;
import fleetwarm.node.disk.DiskException;
import fleetwarm.node.disk.RocksDisk;
import fleetwarm.node.disk.Waits;
import fleetwarm.node.http.Door;
import fleetwarm.node.http.PeerNetwork;
import fleetwarm.node.http.Server;
import fleetwarm.node.replica.Host;
import fleetwarm.node.replica.Quotas;
import fleetwarm.node.replica.Replica;
import fleetwarm.node.replica.Standing;
import fleetwarm.node.serve.Budgets;
import fleetwarm.node.serve.ReplicaThread;
import fleetwarm.node.serve.Resources;
import fleetwarm.node.serve.Service;
import fleetwarm.node.serve.ServingContext;
import fleetwarm.node.serve.Spool;
import fleetwarm.node.serve.Steps;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Sealer;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** One running member of a cache cluster. */
public final class Node implements AutoCloseable {
  private static final long PATIENCE_MS = 15_000;
  private static final long CLEAN_STOP_MS = 3_000;

  private final Threads threads = new Threads();
  private final Logger log;
  private volatile @Nullable RocksDisk disk;
  private @Nullable ReplicaThread replicaThread;
  private @Nullable Spool spool;
  private @Nullable Door door;
  private @Nullable Regrowth regrowth;
  private volatile Standing standing = Standing.FORMING;
  private long complainAtMs = nowMs() + PATIENCE_MS;

  private Node(Logger log) {
    this.log = log;
  }

  /**
   * Returns once the node listens; it becomes ready later.
   *
   * @param onFailure gets the cause if the node has had to stop working, also while this call waits
   *     for a disk that hangs. The node must then be closed.
   * @throws IllegalArgumentException if the data folder is another member's or another format's
   */
  public static Node start(Settings settings, Logger log, Consumer<Throwable> onFailure)
      throws IOException {
    Node node = new Node(log);
    var unused = node.threads.failure.thenAccept(onFailure);
    try {
      node.open(settings);
      return node;
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  private void open(Settings settings) throws IOException {
    Descriptors descriptors = Descriptors.ofThisProcess();
    Quotas quotas = within(descriptors, settings.quotas());
    Sealer sealer = new Sealer(settings.key().answeringReaders());
    Waits waits = new Waits();
    threads.watchEvery(1_000, waits::watch);
    disk = new RocksDisk(settings.data(), threads.replica, log::warn, waits);
    Store store = new Store(disk);
    PeerNetwork network =
        new PeerNetwork(
            sealer, threads.peerLoop.next(), threads.lookups, threads.replica, log::warn);
    Host host =
        new Host(
            Node::nowMs, network, new SplittableRandom(new SecureRandom().nextLong()), log::warn);
    Replica replica = new Replica(settings.members(), store, host, settings.acceptLoss(), quotas);
    replica.markStart(new StartMarkFiles(log));
    standing = replica.standing();
    replicaThread = new ReplicaThread(threads.replica, replica, store);
    spool =
        new Spool(
            settings.data(),
            quotas,
            descriptors.packs(),
            disk::freeBytes,
            Node::nowMs,
            disk.waits());
    Resources room = new Resources(quotas, Budgets.STANDARD, spool);
    ServingContext context =
        new ServingContext(
            store.shelf(),
            sealer,
            replicaThread,
            threads.workers,
            threads.bulk,
            threads.presses,
            room,
            Node::nowMs,
            log);
    Service service = new Service(context, this::standing, InstantSource.system());
    door =
        new Server(service, context, replica::sender, descriptors.connections(), this::onBug)
            .listen(settings.listen(), threads.serverLoops, threads.peerLoop.next());
    threads.onReplicaEvery(
        Replica.TICK_MS,
        () -> {
          tick(replica);
          if (regrowth != null) {
            regrowth.tick();
          } else if (replica.hasAcceptedLoss()) {
            regrowth = new Regrowth(settings, replica, threads.errands, log);
          }
          store.whenDurable(room.steps.begin(Steps.Step.COMMIT));
        });
    threads.every(
        Service.BEAT_MS,
        () -> {
          service.beat();
          threads.replica.execute(room.steps.begin(Steps.Step.REPLICA));
        });
    threads.checkEvery(1_000, spool::check);
    threads.checkEvery(1_000, service::tendPacks);
  }

  private Quotas within(Descriptors descriptors, Quotas wanted) {
    if (wanted.diskBytes() <= descriptors.storeBytes()) {
      return wanted;
    }
    log.warn(
        "ulimit -n lowers the disk quota to {} bytes; raise it to {} for all of --disk-quota",
        descriptors.storeBytes(),
        Descriptors.limitFor(wanted.diskBytes()));
    return new Quotas(wanted.buildBytes(), wanted.serviceBytes(), descriptors.storeBytes());
  }

  private void tick(Replica replica) {
    replica.tick();
    Standing now = replica.standing();
    if (now != standing && (now.serves() || now == Standing.LOST)) {
      logChange(now);
    }
    if (now == Standing.READY) {
      complainAtMs = nowMs() + PATIENCE_MS;
    } else if (nowMs() >= complainAtMs) {
      complainAtMs = nowMs() + 4 * PATIENCE_MS;
      log.warn("still {}", now.words());
    }
    standing = now;
  }

  private void logChange(Standing now) {
    if (now != Standing.READY) {
      log.warn("state: {}", now.words());
    } else {
      log.info(standing == Standing.CUT_OFF ? "in touch again" : "state: ready");
    }
  }

  /** A bug in one request costs that request; a failed disk or a lack of memory stops the node. */
  private void onBug(Throwable cause) {
    if (cause instanceof DiskException || cause instanceof Error) {
      threads.fail(cause);
    } else {
      log.error("dropped a connection", cause);
    }
  }

  private static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** The replica thread may be the one that waits for the disk. */
  public Standing standing() {
    RocksDisk open = disk;
    return open != null && open.isStalled() ? standing.stalled() : standing;
  }

  /** Without the note, the next start only pauses expiry, so a slow disk is not waited for long. */
  private void noteCleanStop() throws InterruptedException {
    if (replicaThread != null && !threads.failure.isDone()) {
      CountDownLatch noted = new CountDownLatch(1);
      replicaThread.withReplica(replica -> replica.noteCleanStop(noted::countDown));
      var unused = noted.await(CLEAN_STOP_MS, TimeUnit.MILLISECONDS);
    }
  }

  /** All that the node acknowledged is durable already, so there is nothing to flush. */
  @Override
  public void close() throws IOException {
    try {
      if (door != null) {
        door.close();
      }
      noteCleanStop();
      if (threads.stop() && disk != null) {
        disk.close();
        disk = null;
      }
      if (spool != null) {
        spool.close();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
