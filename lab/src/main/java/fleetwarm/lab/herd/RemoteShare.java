package fleetwarm.lab.herd;

import static java.util.Objects.requireNonNull;

import fleetwarm.client.CacheClient;
import fleetwarm.client.Publication;
import fleetwarm.client.Receiver;
import fleetwarm.lab.herd.Ledger.Kind;
import fleetwarm.lab.support.LabException;
import fleetwarm.protocol.Received;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One process's part of a company's load. All of its clients are real ones. */
@Command(
    name = "share",
    description = "Follows, seeds and starts, and writes what it saw. Keep the clocks in step.",
    showDefaultValues = true)
final class RemoteShare implements Callable<Integer> {
  /** These stored builds gain an entry a second, if they exist. */
  private static final List<Integer> GROWING = List.of(0, 1, 7, 50, 100, 555, 3_333);

  /** The nth build's followers go with 1 / (n + this), so the first of 4,500 has 4%. */
  private static final int FLATTENING = 3;

  /** A real seeder gathers its entries for so long. */
  private static final int GATHER_MS = 250;

  private static final int WATCH_MS = 5;

  @Mixin RemoteOptions stored = new RemoteOptions();

  @Option(names = "--shares", description = "The number of processes. Give each 250 followers.")
  int shares = 1;

  @Option(names = "--share", description = "Which of them this is, from 0.")
  int share;

  @Option(names = "--followers", description = "Of the stored builds, unevenly, over all shares.")
  int followers = 250;

  @Option(names = "--seeders", description = "New builds that are seeded, over all shares.")
  int seeders = 20;

  @Option(names = "--rate", description = "Entries a second of each seeder.")
  int rate = 40;

  @Option(names = "--audience", description = "Further followers of each new build.")
  int audience = 15;

  @Option(names = "--starts", description = "Starts a second on whole builds, over all shares.")
  int starts = 17;

  @Option(names = "--start-at", required = true, description = "Unix seconds. Leave time to boot.")
  long startAt;

  @Option(names = "--seconds", description = "How long seeders and starts go on.")
  int seconds = 120;

  @Option(names = "--linger", description = "Seconds for which the followers stay after that.")
  int linger = 30;

  @Option(names = "--out", paramLabel = "FILE", required = true, description = "For tally.")
  String out = "";

  private final Ledger ledger = new Ledger();
  private final Map<Integer, byte[]> codes = new ConcurrentHashMap<>();

  @Override
  public Integer call() throws Exception {
    SyntheticCache cache = stored.open();
    follow(cache);
    List<Parallel.Job> jobs = new ArrayList<>();
    jobs.add(job -> watchClock());
    jobs.add(job -> start(cache));
    for (int i = share; i < seeders; i += shares) {
      int build = newBuild(i);
      jobs.add(job -> seed(cache, build, rate));
    }
    for (int i = shares - 1 - share; i < GROWING.size() && followers > 0; i += shares) {
      int build = GROWING.get(i);
      if (build < stored.builds) {
        jobs.add(job -> seed(cache, build, 1));
      }
    }
    try {
      Parallel.run(jobs.size(), job -> jobs.get(job).run(job));
    } finally {
      ledger.write(Path.of(out));
    }
    return 0;
  }

  /** Since the load began. */
  private long nowMs() {
    return System.currentTimeMillis() - 1_000 * startAt;
  }

  private long endMs() {
    return 1_000L * (seconds + linger);
  }

  private void sleepUntil(long ms) throws InterruptedException {
    Thread.sleep(Math.max(0, ms - nowMs()));
  }

  /** Numbers of builds and routines differ from those of the day's earlier runs. */
  private int firstRoutine() {
    return 1_000_000 + (int) (startAt % 100_000);
  }

  private int newBuild(int seeder) {
    return firstRoutine() * 1_000 + seeder;
  }

  /** The build of each follower of all shares. */
  private List<Integer> followedBuilds() {
    List<Integer> builds = new ArrayList<>();
    double all = IntStream.range(0, stored.builds).mapToDouble(n -> 1.0 / (n + FLATTENING)).sum();
    double part = 0;
    for (int build = 0; build < stored.builds; build++) {
      part += 1 / all / (build + FLATTENING);
      builds.addAll(Collections.nCopies((int) Math.round(part * followers) - builds.size(), build));
    }
    IntStream.range(0, seeders * audience).forEach(i -> builds.add(newBuild(i / audience)));
    return builds;
  }

  /** The followers join in two thirds of the time that is left, and stay until the exit. */
  private void follow(SyntheticCache cache) throws InterruptedException {
    List<Integer> all = followedBuilds();
    List<Follower> own = new ArrayList<>();
    for (int i = share; i < all.size(); i += shares) {
      own.add(new Follower(cache, all.get(i)));
    }
    Collections.shuffle(own);
    long firstMs = nowMs();
    if (firstMs > 0) {
      throw new LabException("--start-at has passed");
    }
    for (int i = 0; i < own.size(); i++) {
      sleepUntil(firstMs - firstMs * 2 * i / 3 / own.size());
      var unused = CacheClient.start(cache.config(own.get(i).build), own.get(i));
      ledger.add(Kind.FOLLOWER, own.get(i).build, 0, 0);
    }
    sleepUntil(0);
    own.stream()
        .filter(follower -> !follower.hasBooted)
        .forEach(follower -> ledger.add(Kind.UNBOOTED, follower.build, 0, 0));
  }

  /** A client starts threads when it changes nodes, which is slow in a JVM with thousands. */
  private void watchClock() throws InterruptedException {
    for (long dueMs = 0; dueMs < endMs(); dueMs += 250) {
      sleepUntil(dueMs);
      Thread trial = new Thread(() -> {});
      trial.start();
      trial.join();
      ledger.add(Kind.LAG, 0, (int) (dueMs / 1_000), nowMs() - dueMs);
    }
  }

  /** It watches for saves, since a publication's own time begins anew after a stall. */
  private void seed(SyntheticCache cache, int build, int perSecond) throws InterruptedException {
    try (CacheClient seeder = CacheClient.startWithoutReceiving(cache.config(build))) {
      Map<Integer, Publication> unsaved = new HashMap<>();
      int phaseMs = new Random().nextInt(1_000);
      int all = perSecond * seconds;
      for (int next = 0; (next < all || !unsaved.isEmpty()) && nowMs() < endMs(); ) {
        if (next < all && nowMs() >= phaseMs + 1_000L * next / perSecond / GATHER_MS * GATHER_MS) {
          ledger.add(Kind.PUBLISH, build, next, nowMs());
          unsaved.put(next, cache.publish(seeder, firstRoutine() + next, 1));
          next++;
        } else {
          noteSaves(build, unsaved);
          Thread.sleep(WATCH_MS);
        }
      }
    }
  }

  private void noteSaves(int build, Map<Integer, Publication> unsaved) {
    for (int number : List.copyOf(unsaved.keySet())) {
      if (requireNonNull(unsaved.get(number)).state() == Publication.State.SAVED) {
        ledger.add(Kind.SAVE, build, number, nowMs());
        unsaved.remove(number);
      }
    }
  }

  /** Each start has a thread, so that a slow one hides no later one. */
  private void start(SyntheticCache cache) throws InterruptedException, ExecutionException {
    int wholes = 1 + (stored.builds - 1) / stored.wholeEvery;
    Parallel.run(
        (starts * seconds + shares - 1 - share) / shares,
        own -> {
          int number = share + own * shares;
          int build = number % wholes * stored.wholeEvery;
          sleepUntil(1_000L * number / starts);
          long startMs = nowMs();
          SyntheticCache.boot(cache.config(build), stored.routines);
          ledger.add(Kind.START, number, number / starts, nowMs() - startMs);
        });
  }

  private final class Follower implements Receiver {
    final int build;
    volatile boolean hasBooted;

    private final SyntheticCache cache;
    private final BitSet got = new BitSet();

    Follower(SyntheticCache cache, int build) {
      this.cache = cache;
      this.build = build;
    }

    @Override
    public void booted() {
      hasBooted = true;
    }

    @Override
    public void received(List<Received> entries) {
      for (Received entry : entries) {
        int routine = SyntheticBuild.number(entry.routine());
        int number = routine - firstRoutine();
        if (number >= 0 && !got.get(number)) {
          got.set(number);
          byte[] code = codes.computeIfAbsent(routine, cache.build::code);
          boolean isRight = Arrays.equals(code, entry.code().raw(entry.code().remaining()));
          ledger.add(isRight ? Kind.DELIVERY : Kind.WRONG_CODE, build, number, nowMs());
        }
      }
    }
  }
}
