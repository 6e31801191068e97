package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Receipt;
import fleetwarm.protocol.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Blocking calls for tools. Each ends within the timeout, and throws an {@link IOException} that
 * names every node's problem if it could not be done. It belongs to one thread at a time.
 */
public final class CacheAdmin implements AutoCloseable {
  /** What one address said: its status, or else the problem. */
  public record NodeAnswer(Address address, @Nullable NodeStatus status, String problem) {}

  /** The highest epoch among a majority, and whether that majority has ruled out old disks. */
  private record Raised(long epoch, boolean confirmed) {}

  private final List<Address> addresses;
  private final FleetKey key;
  private final Network network;
  private final List<Link> links;
  private final long timeoutMs;
  private final Fetcher fetcher;

  public CacheAdmin(List<Address> addresses, FleetKey key, Duration timeout) {
    this.addresses = addresses;
    this.key = key;
    network = new Network(addresses, key, new Resolver(), new Meters());
    network.sealer();
    links = network.newLinks();
    timeoutMs = timeout.toMillis();
    fetcher = new Fetcher(links, ThreadLocalRandom.current().nextInt(links.size()));
  }

  /** The entry of this name with its chunks, or no entry if it is not saved. */
  public Answer.Found fetch(Hash fingerprint, Hash name) throws IOException, InterruptedException {
    return find(fingerprint, new Request.FetchName(fingerprint, name));
  }

  /** A routine's entries with their chunks, the best for the cohort first. */
  public Answer.Found fetch(Hash fingerprint, String routine, String cohort)
      throws IOException, InterruptedException {
    return find(
        fingerprint,
        new Request.FetchRoutine(fingerprint, routine, cohort, Limits.MESSAGE_ENTRIES));
  }

  /** Asks every address once. The answers are in their order. */
  public List<NodeAnswer> status() throws InterruptedException {
    Broadcast broadcast = new Broadcast(links, new Request.Status(), Clock.after(timeoutMs));
    @Nullable NodeStatus[] statuses = new NodeStatus[links.size()];
    for (Call.Event event = broadcast.next(); event != null; event = broadcast.next()) {
      if (event.kind() == Call.Kind.ANSWERED && event.call().answer() instanceof NodeStatus told) {
        statuses[event.call().link.index] = told;
      }
    }
    List<NodeAnswer> answers = new ArrayList<>();
    for (Call call : broadcast.calls()) {
      NodeStatus status = statuses[call.link.index];
      answers.add(new NodeAnswer(call.link.address, status, status == null ? call.problem() : ""));
    }
    return answers;
  }

  /** Asks these addresses who follows there. Those that do not answer are left out. */
  public List<Census> census(List<Address> asked) throws InterruptedException {
    List<Link> chosen = links.stream().filter(link -> asked.contains(link.address)).toList();
    Broadcast broadcast = new Broadcast(chosen, new Request.TakeCensus(), Clock.after(timeoutMs));
    List<Census> censuses = new ArrayList<>();
    for (Call.Event event = broadcast.next(); event != null; event = broadcast.next()) {
      if (event.kind() == Call.Kind.ANSWERED && event.call().answer() instanceof Census told) {
        censuses.add(told);
      }
    }
    return censuses;
  }

  /**
   * Drops a build's entries, and returns its new epoch once a majority has stored that. If that
   * majority may be on old disks, and so may not know the last epoch, it drops them and then
   * throws.
   */
  public long retire(Hash fingerprint) throws IOException, InterruptedException {
    checkMayChange();
    long deadlineNs = Clock.after(timeoutMs);
    long halfwayNs = Clock.after(timeoutMs / 2);
    Raised before = raiseEpoch(new Request.Retire(fingerprint, 0), halfwayNs);
    Raised after = raiseEpoch(new Request.Retire(fingerprint, before.epoch() + 1), deadlineNs);
    if (!before.confirmed() || !after.confirmed()) {
      throw new IOException(
          "the entries are dropped, but the nodes that answered cannot rule out an old disk; "
              + "retire the build again when the missing members are back or replaced");
    }
    return after.epoch();
  }

  /** Returns once a majority has stored the note. */
  public void save(Hash fingerprint, Note note) throws IOException, InterruptedException {
    checkMayChange();
    CacheClient.Config config = new CacheClient.Config(addresses, key, fingerprint, "");
    Courier courier = new Courier(config, network, warning -> {});
    long deadlineNs = Clock.after(timeoutMs);
    for (Backoff backoff = new Backoff();
        courier.deliver(Parcel.of(List.of(note), config)) != Courier.Outcome.SAVED;
        Thread.sleep(backoff.nextMs())) {
      if (Clock.msUntil(deadlineNs) == 0) {
        throw new IOException(
            "no majority of the cluster acknowledged ("
                + network.meters.snapshot().problem()
                + ")");
      }
    }
  }

  @Override
  public void close() {
    network.close();
  }

  private void checkMayChange() throws IOException {
    if (!key.mayPublish()) {
      throw new IOException("this needs the fleet key, and the key is a reader's");
    }
  }

  /** Tries nodes that refuse or fail again, until the time is up. */
  private Answer.Found find(Hash fingerprint, Request request)
      throws IOException, InterruptedException {
    long deadlineNs = Clock.after(timeoutMs);
    String problem = "";
    for (Backoff backoff = new Backoff(); ; ) {
      try {
        Answer.Found found = fetcher.fetch(request, Answer.Found.class, deadlineNs);
        found.check(fingerprint);
        return found;
      } catch (IOException | MalformedException e) {
        if (e instanceof MalformedException) {
          fetcher.moveOn();
        }
        // The last try may have had too little time to learn the cause again.
        String latest = String.valueOf(e.getMessage());
        boolean wasCutShort = Clock.msUntil(deadlineNs) == 0 && !problem.isEmpty();
        problem = wasCutShort && !problem.equals(latest) ? problem + "; then " + latest : latest;
        int pauseMs = Math.min(backoff.nextMs(), 200);
        if (pauseMs >= Clock.msUntil(deadlineNs)) {
          throw new IOException("no node could answer (" + problem + ")", e);
        }
        Thread.sleep(pauseMs);
      }
    }
  }

  /** Waits for a confirmed majority, or else for all that answer in time. */
  private Raised raiseEpoch(Request.Retire request, long deadlineNs)
      throws IOException, InterruptedException {
    Broadcast broadcast = new Broadcast(links, request, deadlineNs);
    Quorum all = new Quorum();
    Quorum confirmed = new Quorum();
    List<Call> others = new ArrayList<>(broadcast.calls());
    long highest = request.epoch();
    boolean hasMajority = false;
    for (Call.Event event = broadcast.next(); event != null; event = broadcast.next()) {
      if (event.kind() == Call.Kind.ANSWERED
          && event.call().answer() instanceof Receipt receipt
          && receipt.epoch() >= request.epoch()) {
        others.remove(event.call());
        highest = Math.max(highest, receipt.epoch());
        hasMajority |= all.add(receipt);
        if (receipt.confirmed() && confirmed.add(receipt)) {
          return new Raised(highest, true);
        }
      }
    }
    if (hasMajority) {
      return new Raised(highest, false);
    }
    List<String> problems = new ArrayList<>();
    for (Call call : others) {
      problems.add(call.problem());
    }
    throw new IOException(
        "no majority of the cluster acknowledged ("
            + (others.isEmpty() ? "name more of its nodes" : String.join("; ", problems))
            + ")");
  }
}
