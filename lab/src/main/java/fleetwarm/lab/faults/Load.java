package fleetwarm.lab.faults;

import fleetwarm.client.CacheClient;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.lab.faults.Clients.Saved;
import fleetwarm.lab.measure.Loopback;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What the clients do, and how often. Some get all addresses, as users give them. Others get one
 * address, so that no healthy node can cover for a stale one.
 */
final class Load {
  private static final int PUBLISHERS_OF_A_BUILD = 2;
  private static final int LARGEST_BURST = 7;
  private static final int NEWCOMER_EVERY_MS = 500;
  private static final int FETCHERS = 3;
  private static final int VISIT_MS = 5_000;
  private static final int RETIRE_EVERY_MS = 11_000;
  private static final int PROBE_EVERY_MS = 100;
  private static final int TICK_MS = 10;
  private static final int STALL_US = 100_000;
  private static final int AUDITORS_OF_A_NODE = 4;
  private static final Duration ONE_NODE_TIMEOUT = Duration.ofSeconds(1);

  /** Far past any promise, so that the record shows how late a late operation was. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Clients clients;
  private final Recorder recorder;
  private final int nodes;
  private final int publishesASecond;
  private final Crew writers;
  private final Crew newcomers;
  private final Crew readers;
  private final List<Saved> saved = new CopyOnWriteArrayList<>();
  private final AtomicInteger retiresBegun = new AtomicInteger();
  private final AtomicInteger retiresEnded = new AtomicInteger();
  private final AtomicIntegerArray serials = new AtomicIntegerArray(Entries.BUILDS);

  Load(Clients clients, Recorder recorder, int publishesASecond) {
    this.clients = clients;
    this.recorder = recorder;
    this.publishesASecond = publishesASecond;
    nodes = clients.addresses().size();
    writers = new Crew(recorder);
    newcomers = new Crew(recorder);
    readers = new Crew(recorder);
  }

  void start() {
    recorder.add(new Event.Begin(recorder.nowUs(), nodes));
    for (int build : range(Entries.BUILDS)) {
      for (int i = 0; i < PUBLISHERS_OF_A_BUILD; i++) {
        writers.start("a publisher", () -> publish(build));
      }
      readers.start("a follower", () -> followToTheEnd(Event.ANY_NODE, build));
      writers.repeat("a booting follower", 0, () -> visit(build));
    }
    for (int i = 0; i < FETCHERS; i++) {
      writers.repeat("a fetcher", 0, () -> fetchSome(Event.ANY_NODE, TIMEOUT));
    }
    for (int node : range(nodes)) {
      writers.repeat("a fetcher", 0, () -> fetchSome(node, ONE_NODE_TIMEOUT));
      readers.start("a probe", () -> probe(node));
    }
    // The other publishers wait out an outage, and so would start nothing during it.
    writers.repeat(
        "the newcomers",
        NEWCOMER_EVERY_MS,
        () -> newcomers.start("a newcomer", () -> publishOne(0)));
    writers.start("the retirer", this::retire);
    readers.repeat("the stall watch", 0, this::tick);
  }

  /** Ends the load, and reads all that was saved from every node. The faults must be over. */
  void audit() throws InterruptedException {
    writers.stop();
    newcomers.stop();
    Crew auditors = new Crew(recorder);
    for (int node : range(nodes)) {
      for (int build : range(Entries.BUILDS)) {
        auditors.start("an auditor", () -> clients.follow(node, build, true, hasAll(build)));
      }
      for (int turn : range(AUDITORS_OF_A_NODE)) {
        auditors.start("an auditor", () -> fetchShare(node, turn * nodes + node));
      }
    }
    auditors.stop();
    readers.stop();
    recorder.add(new Event.End(recorder.nowUs()));
  }

  int savedSoFar() {
    return saved.size();
  }

  /** Returns when a retire is over that began after this call, well or not. */
  void awaitRetire() throws InterruptedException {
    int next = retiresBegun.get() + 1;
    while (retiresEnded.get() < next) {
      Thread.sleep(PROBE_EVERY_MS);
    }
  }

  /**
   * Fetches the retired build's entries by name, from the one that was saved as number {@code
   * first}.
   */
  void fetchRetiredBuild(int first) throws InterruptedException {
    try (CacheAdmin admin = clients.admin(Event.ANY_NODE, TIMEOUT)) {
      for (Saved wanted : saved.stream().skip(first).toList()) {
        if (Entries.build(wanted.entry()) == Entries.RETIRED_BUILD) {
          clients.fetch(admin, Event.ANY_NODE, Entries.RETIRED_BUILD, wanted, false);
        }
      }
    }
  }

  private void publish(int build) throws Exception {
    int publishers = Entries.BUILDS * PUBLISHERS_OF_A_BUILD;
    long pauseMs = 1000L * publishers * (LARGEST_BURST + 1) / 2 / publishesASecond;
    try (CacheClient client = clients.publisher(build)) {
      writers.loop(
          pauseMs,
          () -> {
            List<Integer> burst = new ArrayList<>();
            for (int left = random().nextInt(LARGEST_BURST); left >= 0; left--) {
              burst.add(Entries.number(build, serials.getAndIncrement(build)));
            }
            saved.addAll(clients.publish(client, burst, TIMEOUT));
          });
    }
  }

  private void publishOne(int build) throws InterruptedException {
    try (CacheClient client = clients.publisher(build)) {
      int entry = Entries.number(build, serials.getAndIncrement(build));
      saved.addAll(clients.publish(client, List.of(entry), TIMEOUT));
    }
  }

  /** A new client starts at a random node. It mostly asks for what was saved last. */
  private void fetchSome(int node, Duration timeout) throws InterruptedException {
    try (CacheAdmin admin = clients.admin(node, timeout)) {
      for (int i = 0; i < 20 && !writers.isStopping(); i++) {
        Thread.sleep(20);
        int count = saved.size();
        if (count > 0) {
          Saved wanted = saved.get(i % 4 == 3 ? random().nextInt(count) : count - 1);
          int build = Entries.build(wanted.entry() + (i % 10 == 9 ? 1 : 0));
          clients.fetch(admin, node, build, wanted, random().nextBoolean());
        }
      }
    }
  }

  private void fetchShare(int node, int first) throws InterruptedException {
    try (CacheAdmin admin = clients.admin(node, TIMEOUT)) {
      for (int i = first; i < saved.size(); i += nodes * AUDITORS_OF_A_NODE) {
        Saved wanted = saved.get(i);
        if (!clients.fetch(admin, node, Entries.build(wanted.entry()), wanted, false)) {
          recorder.add(new Event.Trouble(recorder.nowUs(), "node " + node + " failed its audit"));
          return;
        }
      }
    }
  }

  private void visit(int build) throws InterruptedException {
    long endUs = recorder.nowUs() + 1000L * (VISIT_MS / 2 + random().nextInt(VISIT_MS));
    clients.follow(Event.ANY_NODE, build, false, arrived -> recorder.nowUs() > endUs);
  }

  private void followToTheEnd(int node, int build) throws InterruptedException {
    clients.follow(node, build, true, arrived -> readers.isStopping());
  }

  /** The retired build keeps only some of its entries, so its auditor stays for a fixed time. */
  private Predicate<Set<Integer>> hasAll(int build) {
    List<Integer> all =
        saved.stream().map(Saved::entry).filter(entry -> Entries.build(entry) == build).toList();
    long startUs = recorder.nowUs();
    boolean retired = build == Entries.RETIRED_BUILD;
    return arrived -> {
      long waitedMs = (recorder.nowUs() - startUs) / 1000;
      boolean complete =
          retired
              ? all.isEmpty() || (arrived.contains(all.get(all.size() - 1)) && waitedMs > VISIT_MS)
              : arrived.containsAll(all);
      return complete || waitedMs > TIMEOUT.toMillis();
    };
  }

  private void retire() throws InterruptedException {
    try (CacheAdmin admin = clients.admin(Event.ANY_NODE, TIMEOUT)) {
      for (int ms = PROBE_EVERY_MS; !writers.isStopping(); ms += PROBE_EVERY_MS) {
        if (ms % RETIRE_EVERY_MS == 0) {
          retiresBegun.incrementAndGet();
          clients.retire(admin, Entries.RETIRED_BUILD);
          retiresEnded.incrementAndGet();
          // An entry that is sure to be in the new epoch, for the audit to wait for.
          publishOne(Entries.RETIRED_BUILD);
        }
        Thread.sleep(PROBE_EVERY_MS);
      }
    }
  }

  private void probe(int node) throws InterruptedException {
    String address = clients.addresses().get(node).toString();
    for (boolean was = true; !readers.isStopping(); Thread.sleep(PROBE_EVERY_MS)) {
      boolean ready = Loopback.isReady(address);
      if (ready != was) {
        recorder.add(new Event.Readiness(recorder.nowUs(), node, ready));
      }
      was = ready;
    }
  }

  private void tick() throws InterruptedException {
    long startUs = recorder.nowUs();
    Thread.sleep(TICK_MS);
    if (recorder.nowUs() - startUs > STALL_US) {
      recorder.add(new Event.Stall(startUs, recorder.nowUs()));
    }
  }

  private static List<Integer> range(int end) {
    return IntStream.range(0, end).boxed().toList();
  }

  private static Random random() {
    return ThreadLocalRandom.current();
  }
}
