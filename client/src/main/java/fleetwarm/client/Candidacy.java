package fleetwarm.client;

import fleetwarm.protocol.Answer.Casting;
import fleetwarm.protocol.Request.Bid;
import fleetwarm.protocol.Stance;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The thread that carries a {@link Bidder}'s bids. It outlives the {@link CacheClient}, which an
 * instance replaces when it becomes a seeder. Any thread may call it, and only {@link #close}
 * waits.
 */
public final class Candidacy implements Runnable, AutoCloseable {
  /** Whether an instance can afford to seed. */
  public enum Fitness {
    FIT,
    /** The bid waits, and the question comes again in a second. */
    NOT_KNOWN_YET,
    /** The instance bids for no place again. */
    UNFIT
  }

  /** Is called on the candidacy's thread. */
  public interface Listener {
    /** Is asked before each bid for a place. */
    default Fitness fitness() {
      return Fitness.FIT;
    }

    /** Takes the stance after each bid. */
    void heard(Stance stance);

    /** Takes a line for the log. */
    void warn(String message);
  }

  private static final int LAST_WORD_MS = 500;
  private static final int LONGEST_SLEEP_MS = 3_600_000;
  private static final int FULL_HEAP_MS = 1_000;
  private static final int ASK_AGAIN_MS = 1_000;
  private static final int SILENCES_UNTIL_TOLD = 8;

  private final Callable<CacheClient.Config> config;
  private final int delayMs;
  private final Listener listener;
  private final Meters meters = new Meters();
  private final long startNs = System.nanoTime();
  private volatile @Nullable Thread thread;
  private volatile @Nullable Bidder bidder;
  private volatile @Nullable Network network;
  private volatile boolean closed;
  private int silences;

  private Candidacy(Callable<CacheClient.Config> config, int delayMs, Listener listener) {
    this.config = config;
    this.delayMs = delayMs;
    this.listener = listener;
  }

  /** Returns at once. Its thread calls {@code config}, and asks for a place after the delay. */
  public static Candidacy start(
      Callable<CacheClient.Config> config, int delayMs, Listener listener) {
    Candidacy candidacy = new Candidacy(config, delayMs, listener);
    candidacy.thread = Threads.start("candidacy", candidacy);
    return candidacy;
  }

  public Stance stance() {
    Bidder known = bidder;
    return known == null ? Stance.STARTING : known.stance();
  }

  /** See {@link Bidder#place}. Only once it is chosen. */
  public Casting place() {
    return Objects.requireNonNull(bidder).place();
  }

  /** See {@link Bidder#bar}. */
  public int bar() {
    Bidder known = bidder;
    return known == null ? Casting.NO_REPORTS : known.bar();
  }

  /** See {@link Bidder#seeCrowd}. */
  public void seeCrowd(int instances) {
    Bidder known = bidder;
    if (known != null) {
      known.seeCrowd(instances);
    }
  }

  /** See {@link Bidder#reportLack}. */
  public void reportLack(int methods) {
    Bidder known = bidder;
    if (known != null) {
      known.reportLack(methods, nowMs());
      LockSupport.unpark(thread);
    }
  }

  /** See {@link Bidder#report}. */
  public void report(Stance stance, int unshared) {
    Bidder known = bidder;
    if (known != null) {
      known.report(stance, unshared, nowMs());
      LockSupport.unpark(thread);
    }
  }

  /** See {@link Bidder#startOver}. */
  public void startOver() {
    Objects.requireNonNull(bidder).startOver(nowMs());
    LockSupport.unpark(thread);
  }

  @Override
  public void run() {
    CacheClient.Config known;
    try {
      known = config.call();
    } catch (Exception | Error noKey) {
      return; // The cache's client has the same trouble, and says so.
    }
    Network opened = new Network(known, new Resolver(), meters);
    Links links = Links.shuffled(opened);
    boolean maySeed = known.key().mayPublish();
    Bidder own = new Bidder(known.fingerprint(), known.cohort(), maySeed, Chance.RANDOM, delayMs);
    network = opened;
    bidder = own;
    while (!closed) {
      try {
        if (nowMs() < own.dueMs()) {
          Threads.sleep(Math.min(own.dueMs() - nowMs(), LONGEST_SLEEP_MS));
        } else {
          speak(own, opened, links);
        }
      } catch (Throwable fullHeap) {
        Threads.sleep(FULL_HEAP_MS);
      }
    }
  }

  private void speak(Bidder own, Network opened, Links links) {
    boolean wantsAPlace = !own.isChosen() && own.stance() != Stance.WATCHING;
    Fitness fitness = wantsAPlace ? listener.fitness() : Fitness.FIT;
    if (fitness == Fitness.NOT_KNOWN_YET) {
      Threads.sleep(ASK_AGAIN_MS);
      return;
    } else if (fitness == Fitness.UNFIT) {
      own.withdraw();
    }
    links.renew();
    List<Casting> answers = new ArrayList<>();
    Bid bid = own.speak(nowMs());
    try {
      opened.sealer(); // Slow to set up, which is no silence of the nodes.
      long deadlineNs = Clock.after(own.patienceMs());
      if (own.isForAll()) {
        askAll(bid, links.all(), deadlineNs, answers);
      } else {
        answers.add(
            new Fetcher(links, silences % links.size()).fetch(bid, Casting.class, deadlineNs));
      }
    } catch (IOException | InterruptedException nobodyAnswered) {
      meters.problem = String.valueOf(nobodyAnswered.getMessage());
    } finally {
      own.hear(bid, answers, answers.size() == links.size(), nowMs());
    }
    if (answers.isEmpty() && !own.isChosen() && ++silences == SILENCES_UNTIL_TOLD && !closed) {
      listener.warn("not seeding for now, as no node says whether to: " + meters.problem);
    }
    if (!own.stance().holdsAPlace()) {
      for (Link link : links.all()) {
        link.closeIdle();
      }
    }
    if (answers.isEmpty()) {
      opened.bearings.noteFailure();
    }
    opened.directory.learnSoonIfDue();
    listener.heard(own.stance());
  }

  /** One node's choice is enough, so the others are not waited for then. */
  private static void askAll(Bid bid, List<Link> links, long deadlineNs, List<Casting> answers)
      throws InterruptedException {
    Broadcast broadcast = new Broadcast(links, bid, deadlineNs);
    for (Call call = broadcast.next(); call != null; call = broadcast.next()) {
      if (call.answer() instanceof Casting answer) {
        answers.add(answer);
        if (answer.verdict() == Casting.Verdict.CHOSEN) {
          return;
        }
      }
    }
  }

  private long nowMs() {
    return Clock.msSince(startNs);
  }

  /** A seeder gives its place back first, which takes half a second at most. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    report(Stance.QUIT, 0);
    Bidder own = bidder;
    Network opened = network;
    if (own == null || opened == null) {
      return;
    }
    try {
      if (own.owesLastWord()) {
        askAll(own.bid(), opened.newLinks(), Clock.after(LAST_WORD_MS), new ArrayList<>());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      opened.close();
    }
  }
}
