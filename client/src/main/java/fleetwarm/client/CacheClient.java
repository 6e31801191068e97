package fleetwarm.client;

import fleetwarm.client.Publication.State;
import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Catalog;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Run;
import fleetwarm.protocol.Traits;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One instance's connection to the cache. It hands the boot pack and then the feed to a {@link
 * Receiver}, and saves what the instance publishes. Any thread may call it. Only {@link #save} and
 * {@link #close} wait for the network, and no method fails because of it: the client keeps trying,
 * and the instance carries on meanwhile. It changes no setting of the JVM.
 */
public final class CacheClient implements AutoCloseable {
  /**
   * What a client needs to know.
   *
   * @param addresses all of the cluster's nodes; a publish is saved only if they reach a majority
   * @param fingerprint covers everything that cached code relies on without a claim. With a
   *     service's key, {@link #fingerprint()} gives the one that this code has in that service.
   * @param cohort the expected traffic mix, or the empty string; a hint for choosing variants
   * @param name what operators call the build, or the empty string
   * @param traits the fingerprint's parts in public words, for {@link Receiver#unseeded}
   * @param run how a seeder begins; else {@link Run#ofInstance}
   */
  public record Config(
      List<Address> addresses,
      FleetKey key,
      Hash fingerprint,
      String cohort,
      String name,
      Traits traits,
      Run run,
      Approach approach) {
    public Config {
      Label.checkCohort(cohort);
      Label.checkBuildName(name);
      fingerprint = key.scope().place(fingerprint);
    }

    /** For a client that reads from any node. */
    public Config(
        List<Address> addresses,
        FleetKey key,
        Hash fingerprint,
        String cohort,
        String name,
        Traits traits,
        Run run) {
      this(addresses, key, fingerprint, cohort, name, traits, run, Approach.ANY);
    }

    /** For an instance that is no seeder. */
    public Config(
        List<Address> addresses,
        FleetKey key,
        Hash fingerprint,
        String cohort,
        String name,
        Traits traits) {
      this(addresses, key, fingerprint, cohort, name, traits, Run.ofInstance(name));
    }

    /** The same, by another way. */
    public Config through(Approach other) {
      return new Config(addresses, key, fingerprint, cohort, name, traits, run, other);
    }

    /** For a build with no traits. */
    public Config(
        List<Address> addresses, FleetKey key, Hash fingerprint, String cohort, String name) {
      this(addresses, key, fingerprint, cohort, name, Traits.NONE);
    }

    /** For a build with no name. */
    public Config(List<Address> addresses, FleetKey key, Hash fingerprint, String cohort) {
      this(addresses, key, fingerprint, cohort, "");
    }
  }

  /** How long an exit with something to send waits for a build that is still being hashed. */
  private static final int CONFIG_MS = 1_000;

  private static final int SAVE_CHECK_MS = 10;

  /** The JVM logs each thread that it fails to start, so tries are few. */
  private static final int THREAD_RETRY_MS = 1_000;

  private final SharedState shared;
  private final Resolver resolver;
  private final CountDownLatch configured = new CountDownLatch(1);
  private volatile @Nullable Session session;
  private volatile boolean saveFailed;
  private volatile boolean watchesEpoch;
  private volatile boolean savesOnlyToExit;
  private volatile boolean lacksThreads;
  private @Nullable Runnable unstartedFollower;
  private long threadRetryNs;
  private boolean closed;

  CacheClient(Receiver receiver, Resolver resolver, long budgetBytes) {
    this(new SharedState(receiver, budgetBytes), resolver);
  }

  CacheClient(SharedState shared, Resolver resolver) {
    this.shared = shared;
    this.resolver = resolver;
  }

  /** Starts to fetch, and returns at once. */
  public static CacheClient start(Config config, Receiver receiver) {
    return new CacheClient(receiver, new Resolver(), SharedState.standardBudget()).follow(config);
  }

  /**
   * Returns at once, and calls {@code config} on the client's thread, where it can read the key and
   * hash the build. If that throws, it calls {@link Receiver#unavailable}.
   */
  public static CacheClient start(Callable<Config> config, Receiver receiver) {
    CacheClient client = new CacheClient(receiver, new Resolver(), SharedState.standardBudget());
    client.startFollower(client.new Starter(config));
    return client;
  }

  /** A client that only publishes, such as a tool that seeds the cache. */
  public static CacheClient startWithoutReceiving(Config config) {
    CacheClient client =
        new CacheClient(entries -> {}, new Resolver(), SharedState.standardBudget());
    client.open(config);
    return client;
  }

  CacheClient follow(Config config) {
    try {
      startFollower(open(config).follower);
    } catch (OutOfMemoryError fullHeap) {
      giveUp(fullHeap);
    }
    return this;
  }

  private void startFollower(Runnable follower) {
    synchronized (this) {
      unstartedFollower = follower;
      startThreads();
    }
    if (lacksThreads) {
      shared.inbox.warn(
          "no thread for the cache, so code is compiled here for now. Raise the limit on threads.");
    }
  }

  private synchronized void startThreads() {
    Session open = session;
    try {
      if (!closed && open != null && open.publisher.getState() == Thread.State.NEW) {
        open.publisher.start();
      }
      if (!closed && unstartedFollower != null) {
        Threads.start("follower", unstartedFollower);
        unstartedFollower = null;
      }
      lacksThreads = false;
    } catch (OutOfMemoryError noThread) {
      threadRetryNs = Clock.after(THREAD_RETRY_MS);
      shared.meters.problem = String.valueOf(noThread.getMessage());
      lacksThreads = true;
    }
  }

  /** A client without threads can try again only on its caller's. */
  private void retryThreads() {
    if (lacksThreads) {
      synchronized (this) {
        if (Clock.msUntil(threadRetryNs) == 0) {
          startThreads();
        }
      }
    }
  }

  private void giveUp(Throwable cause) {
    shared.meters.problem = cause.getMessage() == null ? cause.toString() : cause.getMessage();
    shared.inbox.unavailable(shared.meters.problem);
    shut();
    configured.countDown();
  }

  /** The claims and parts of every entry that this client delivers. */
  public Catalog catalog() {
    return shared.catalog;
  }

  /** False once the key is known to be a reader's, with which every publish is refused. */
  public boolean mayPublish() {
    Session open = session;
    return open == null || open.config.key().mayPublish();
  }

  /**
   * Queues an entry, and tries until it is saved. It is encoded and hashed on the caller's thread,
   * which had best be the compiler's. The caller must not change {@code code} afterwards.
   *
   * @param parts lists of claims; equal lists are stored and sent once, whatever entry has them
   */
  public Publication publish(String routine, long hotness, byte[] code, List<List<byte[]>> parts) {
    retryThreads();
    Publication publication =
        new Publication(shared.outbox, routine, hotness, new Given(code, parts), System.nanoTime());
    publication.replaces = shared.borrowed.of(routine);
    Session open = session;
    try {
      if (open != null) {
        publication.encode(open.config);
      }
      shared.outbox.add(publication);
    } catch (MalformedException pastALimit) {
      shared.outbox.refuse(publication, "" + pastALimit.getMessage());
    }
    return publication;
  }

  /**
   * Queues an entry at almost no cost to the caller. It is held until {@code notBeforeNs} on the
   * clock of {@link System#nanoTime}, or until {@link #save} or {@link #close}.
   */
  public Publication publish(
      String routine, long hotness, Publication.Content content, long notBeforeNs) {
    retryThreads();
    Publication publication =
        new Publication(shared.outbox, routine, hotness, content, notBeforeNs);
    publication.replaces = shared.borrowed.of(routine);
    shared.outbox.add(publication);
    return publication;
  }

  /** Asks for more variants of a routine than the pack had. New ones go to the receiver. */
  public void requestVariants(String routine) {
    Session open = session;
    if (open != null) {
      open.variants.request(routine);
    }
  }

  /**
   * Notes that a {@link Received#variant} stands in for a publish, in place of any earlier one of
   * its routine. It may have come from a node that alone has it, so {@link #save} and the final
   * note wait until a majority has it, or a later publish of the routine.
   */
  public void relyOn(String routine, long variant) {
    shared.borrowed.add(routine, variant);
  }

  /** How many entries that were {@link #relyOn relied on} a majority has been shown to have. */
  public long confirmed() {
    return shared.borrowed.settled();
  }

  /** Lets a {@link Received#variant} that the caller has dropped be delivered again. */
  public void forget(long variant) {
    shared.inbox.forget(variant);
  }

  /** Tells the cache whether an entry could be used here. It ranks variants by a sample of this. */
  public void report(Received entry, boolean installed) {
    report(entry.variant(), installed);
  }

  /** Does the same for a {@link Received#variant}. */
  public void report(long variant, boolean installed) {
    shared.reports.sample(variant, installed);
  }

  /**
   * Tells how much of this instance's recent work ran in saved code, from 0 to 1, for {@code
   * status}.
   */
  public void reportSeeded(double share) {
    retryThreads();
    shared.warmth.seeded(share);
  }

  /**
   * Tells {@code await} how far this run has got, if the build has a name. A run only advances, and
   * one that has failed or ended is never seeded. {@link Run.State#SEEDED} goes out once a majority
   * has all that was published or {@link #relyOn relied on}.
   */
  public void reportRun(Run.State state, String detail) {
    retryThreads();
    shared.announcer.advance(state, detail);
    if (state == Run.State.SEEDED) {
      shared.outbox.release();
    }
    shared.outbox.wake();
  }

  /** Whether an operator has run {@code vouch} for this seeder. */
  public boolean isVouchedFor() {
    return shared.announcer.isVouchedFor();
  }

  /**
   * Tells whether the build has been retired since this last said so. No final note goes after a
   * retire, until a caller that will publish all its code again has heard of it here. From the
   * first call on, the client asks the nodes every few seconds.
   */
  public boolean startOverIfRetired() {
    watchesEpoch = true;
    return shared.audit.startOverIfRetired();
  }

  /**
   * For a seeder on whose {@link #save} nothing rests but the time of its exit. Once all was saved,
   * that no longer waits for an absent cache to rule out a retire.
   */
  public void saveOnlyToExit() {
    savesOnlyToExit = true;
  }

  /** Has {@code status} count this instance as warm. Until it says, its seeded share decides. */
  public void reportWarm() {
    shared.warmth.tell(Census.WARM);
  }

  /**
   * Tells {@code status} why this instance is not warm. Everybody with a key can read the reason,
   * and instances are grouped by it, so it should be one of a few short phrases.
   */
  public void reportCold(String reason) {
    retryThreads();
    shared.warmth.tell(reason);
  }

  /** Tells {@code revoke} that this instance runs none of the code that it has received. */
  public void reportRevoked() {
    shared.warmth.noteDrop();
  }

  /** By which the nodes know this client, or 0 if it has asked none. */
  public long id() {
    Session open = session;
    return open == null ? shared.formerId : open.network.id;
  }

  public Counters counters() {
    return shared.meters.snapshot();
  }

  /**
   * For a seeder: sends what is held, and waits until the cache has answered and has saved it all,
   * with what is {@link #relyOn relied on}. Once a publish was refused, abandoned or retired, it
   * fails.
   *
   * @return the empty string, or else what went wrong in words for the user
   */
  public String save(long timeoutMs) throws InterruptedException {
    long deadlineNs = Clock.after(timeoutMs);
    shared.outbox.release();
    for (retryThreads(); lacksThreads && Clock.msUntil(deadlineNs) > 0; retryThreads()) {
      Thread.sleep(SAVE_CHECK_MS);
    }
    if (!configured.await(Clock.msUntil(deadlineNs), TimeUnit.MILLISECONDS)) {
      return lacksThreads ? counters().problem() : "the build is still being hashed";
    } else if (session == null) {
      return counters().problem();
    } else if (!mayPublish()) {
      return "the key is a reader's, which cannot publish";
    }
    String lacking = awaitSaved(deadlineNs);
    // Read last: a publish leaves the queue when it is lost, too.
    String losses = shared.outbox.losses();
    losses = losses.isEmpty() ? shared.audit.losses() : losses;
    lacking = lacking.isEmpty() || losses.isEmpty() ? lacking + losses : losses + "; " + lacking;
    saveFailed = !lacking.isEmpty();
    String problem = counters().problem();
    return lacking.isEmpty() || problem.isEmpty() ? lacking : lacking + ": " + problem;
  }

  private String awaitSaved(long deadlineNs) throws InterruptedException {
    shared.borrowed.countSaver(1);
    try {
      shared.outbox.wake();
      long calledNs = System.nanoTime();
      while (true) {
        boolean isLastLook = Clock.msUntil(deadlineNs) == 0 || shared.outbox.isShut();
        String lacking = unconfirmed(calledNs, isLastLook);
        if (lacking.isEmpty() || isLastLook) {
          return lacking;
        }
        Thread.sleep(SAVE_CHECK_MS);
        retryThreads();
        shared.outbox.release();
      }
    } finally {
      shared.borrowed.countSaver(-1);
    }
  }

  private String unconfirmed(long calledNs, boolean isLastLook) {
    String lacking = lacking(true);
    boolean isExcused = savesOnlyToExit && watchesEpoch && shared.meters.away;
    if (!lacking.isEmpty() || isExcused || shared.audit.hasPassed(calledNs, isLastLook)) {
      return lacking;
    }
    shared.outbox.wake();
    return "no majority has confirmed that it still has the code";
  }

  /**
   * Stops receiving, and tries to save what is queued. It waits less than 200 ms for a slow or
   * silent cache, and goes on for up to 5 s while a fast one keeps answering.
   */
  @Override
  public void close() {
    close(Flush.ALLOWANCE_NS);
  }

  void close(long allowanceNs) {
    long startNs = shared.meters.nowNs();
    // A thread that was told to end is just the one that closes. A later interrupt ends the wait.
    boolean isInterrupted = Thread.interrupted();
    shared.inbox.close();
    shared.outbox.release();
    try {
      if (shared.outbox.size() > 0 && !lacksThreads) {
        var unused = configured.await(CONFIG_MS, TimeUnit.MILLISECONDS);
      }
      Session open = session;
      if (open != null) {
        open.follower.close();
        open.variants.close();
        open.publisher.flush(startNs, allowanceNs);
        warnIfUnsaved(open.config);
      }
    } catch (InterruptedException e) {
      isInterrupted = true;
    } finally {
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
    shut();
  }

  /** Somebody may be waiting for a build that has a name, but not for a run that only reads. */
  private void warnIfUnsaved(Config config) {
    boolean seeds = shared.announcer.hasRun() || shared.outbox.size() + shared.borrowed.size() > 0;
    String lacking = config.name().isEmpty() || saveFailed || !seeds ? "" : lacking(false);
    if (!lacking.isEmpty() && mayPublish()) {
      shared.inbox.warn("this run may not have seeded '" + config.name() + "': " + lacking);
    }
  }

  private String lacking(boolean isSaving) {
    Counters now = counters();
    String pending = shared.outbox.pending();
    int borrowed = shared.borrowed.size();
    if (!pending.isEmpty()) {
      return pending;
    } else if (borrowed > 0 && (isSaving || shared.announcer.owesFinalNote())) {
      return borrowed + " received entries are in use that no majority is known to have";
    } else if (shared.announcer.hasNews()) {
      return "the build's name, traits or notes for await are not saved";
    }
    return now.bootNs() == 0 && now.saved() == 0 ? "the cache has not answered" : "";
  }

  private synchronized Session open(Config config) {
    Session opened = new Session(config, shared, resolver);
    session = opened;
    if (closed) {
      shut();
    } else {
      startThreads();
    }
    configured.countDown();
    return opened;
  }

  /** Closes every socket too: the JVM's exit waits 300 ms for a thread that is reading one. */
  private synchronized void shut() {
    closed = true;
    shared.outbox.shut(State.ABANDONED);
    Session open = session;
    if (open != null) {
      open.follower.close();
      open.publisher.finishUp();
      open.network.close();
    }
  }

  private record Given(byte[] code, List<List<byte[]>> parts) implements Publication.Content {}

  private final class Starter implements Runnable {
    private final Callable<Config> config;

    Starter(Callable<Config> config) {
      this.config = config;
    }

    @Override
    public void run() {
      Session opened;
      try {
        opened = open(config.call());
      } catch (Exception | Error e) {
        giveUp(e);
        return;
      }
      opened.follower.run();
    }
  }
}
