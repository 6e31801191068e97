package fleetwarm.lab.faults;

import fleetwarm.client.Address;
import fleetwarm.client.Approach;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Publication;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.client.admin.RetireException;
import fleetwarm.lab.measure.Cache;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** The product's own clients, with each of their operations recorded. Any thread may call it. */
final class Clients {
  private static final String COHORT = "faults";
  private static final int POLL_MS = 50;

  record Saved(int entry, Hash name) {}

  private final Entries entries = new Entries();
  private final Recorder recorder;
  private final List<Address> addresses;
  private final FleetKey key;

  Clients(Cache cache, Recorder recorder) throws IOException {
    this.recorder = recorder;
    addresses = Address.parseList(cache.addresses());
    key = FleetKey.read(cache.keyFile());
  }

  List<Address> addresses() {
    return addresses;
  }

  CacheClient publisher(int build) {
    return CacheClient.startWithoutReceiving(config(Event.ANY_NODE, build));
  }

  CacheAdmin admin(int node, Duration timeout) {
    return new CacheAdmin(addressesOf(node), key, timeout);
  }

  /** Publishes the entries together, and returns those that were saved in time. */
  List<Saved> publish(CacheClient client, List<Integer> burst, Duration timeout)
      throws InterruptedException {
    long startUs = recorder.nowUs();
    List<Publication> publications = new ArrayList<>();
    for (int entry : burst) {
      publications.add(
          client.publish(
              Entries.routine(entry), entry % 1000, Entries.code(entry), Entries.parts(entry)));
    }
    List<Saved> saved = new ArrayList<>();
    for (int i = 0; i < burst.size(); i++) {
      Publication publication = publications.get(i);
      long leftMs = timeout.toMillis() - (recorder.nowUs() - startUs) / 1000;
      boolean isSaved = publication.await(leftMs) == Publication.State.SAVED;
      recorder.add(
          new Event.Publish(startUs, recorder.nowUs(), burst.get(i), isSaved, publication.epoch()));
      if (isSaved) {
        saved.add(new Saved(burst.get(i), publication.entry().name()));
      } else {
        publication.withdraw();
      }
    }
    return saved;
  }

  /** Returns whether there was an answer. */
  boolean fetch(CacheAdmin admin, int node, int build, Saved wanted, boolean byRoutine)
      throws InterruptedException {
    Hash fingerprint = entries.fingerprint(build);
    long startUs = recorder.nowUs();
    Answer.Found answer = new Answer.Found(List.of(), List.of(), false);
    String problem = null;
    try {
      answer =
          byRoutine
              ? admin.fetch(fingerprint, Entries.routine(wanted.entry()), COHORT)
              : admin.fetch(fingerprint, wanted.name());
    } catch (IOException e) {
      problem = String.valueOf(e.getMessage());
    }
    long endUs = recorder.nowUs();
    List<Integer> found = answer.toReceived(fingerprint).stream().map(Entries::identify).toList();
    recorder.add(
        new Event.Fetch(
            startUs,
            endUs,
            node,
            build,
            wanted.entry(),
            byRoutine,
            found,
            answer.truncated(),
            problem));
    return problem == null;
  }

  /** Boots, and follows the feed until {@code done} accepts the entries that have arrived. */
  void follow(int node, int build, boolean audit, Predicate<Set<Integer>> done)
      throws InterruptedException {
    List<Event.Delivery> deliveries = new CopyOnWriteArrayList<>();
    Set<Integer> arrived = ConcurrentHashMap.newKeySet();
    long startUs = recorder.nowUs();
    CacheClient client =
        CacheClient.start(
            config(node, build),
            batch -> {
              long atUs = recorder.nowUs();
              List<Integer> numbers = batch.stream().map(Entries::identify).toList();
              deliveries.add(new Event.Delivery(atUs, numbers));
              arrived.addAll(numbers);
            });
    try (client) {
      while (!done.test(arrived)) {
        Thread.sleep(POLL_MS);
      }
      long endUs = recorder.nowUs();
      recorder.add(new Event.Follow(startUs, endUs, node, build, audit, List.copyOf(deliveries)));
    }
  }

  void retire(CacheAdmin admin, int build) throws InterruptedException {
    long startUs = recorder.nowUs();
    long epoch = 0;
    boolean inDoubt = false;
    try {
      epoch = admin.retire(entries.fingerprint(build));
    } catch (IOException failure) {
      inDoubt = failure instanceof RetireException e && e.fate() == RetireException.Fate.IN_DOUBT;
    }
    recorder.add(new Event.Retire(startUs, recorder.nowUs(), build, epoch, inDoubt));
  }

  private CacheClient.Config config(int node, int build) {
    return new CacheClient.Config(addressesOf(node), key, entries.fingerprint(build), COHORT)
        .through(node == Event.ANY_NODE ? Approach.ANY : Approach.FIXED);
  }

  private List<Address> addressesOf(int node) {
    return node == Event.ANY_NODE ? addresses : List.of(addresses.get(node));
  }
}
