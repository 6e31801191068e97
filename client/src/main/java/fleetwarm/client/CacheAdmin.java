package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.NodeStatus;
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

  private final List<Link> links;
  private final long timeoutMs;
  private int node;

  public CacheAdmin(List<Address> addresses, FleetKey key, Duration timeout) {
    Network network = new Network(addresses, key, new Resolver());
    network.sealer();
    links = network.newLinks();
    timeoutMs = timeout.toMillis();
    node = ThreadLocalRandom.current().nextInt(links.size());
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

  /** Drops a build's entries, and returns its new epoch once a majority has stored that. */
  public long retire(Hash fingerprint) throws IOException, InterruptedException {
    long deadlineNs = Clock.after(timeoutMs);
    long next = raiseEpoch(fingerprint, 0, deadlineNs) + 1;
    return raiseEpoch(fingerprint, next, deadlineNs);
  }

  @Override
  public void close() {
    for (Link link : links) {
      link.close();
    }
  }

  /** Tries nodes that refuse or fail again, until the time is up. */
  private Answer.Found find(Hash fingerprint, Request request)
      throws IOException, InterruptedException {
    long deadlineNs = Clock.after(timeoutMs);
    for (Backoff backoff = new Backoff(); ; ) {
      try {
        Call call =
            new Race(links, node, links.size(), deadlineNs).run(request, Answer.Found.class);
        node = call.link.index;
        Answer.Found found = (Answer.Found) call.answer();
        found.check(fingerprint);
        return found;
      } catch (IOException | MalformedException e) {
        node = (node + 1) % links.size();
        int pauseMs = Math.min(backoff.nextMs(), 200);
        if (pauseMs >= Clock.msUntil(deadlineNs)) {
          throw new IOException("no node could answer (" + e.getMessage() + ")", e);
        }
        Thread.sleep(pauseMs);
      }
    }
  }

  /** Returns the highest epoch among a majority that has reached at least {@code epoch}. */
  private long raiseEpoch(Hash fingerprint, long epoch, long deadlineNs)
      throws IOException, InterruptedException {
    long attemptNs = Clock.earlier(deadlineNs, Clock.after(Limits.ATTEMPT_MS));
    Broadcast broadcast = new Broadcast(links, new Request.Retire(fingerprint, epoch), attemptNs);
    Quorum quorum = new Quorum();
    List<Call> others = new ArrayList<>(broadcast.calls());
    long highest = epoch;
    for (Call.Event event = broadcast.next(); event != null; event = broadcast.next()) {
      if (event.kind() == Call.Kind.ANSWERED
          && event.call().answer() instanceof Answer.Acknowledged ack
          && ack.epoch() >= epoch
          && Clock.msUntil(attemptNs) > 0) {
        others.remove(event.call());
        highest = Math.max(highest, ack.epoch());
        if (quorum.add(ack.member(), epoch)) {
          return highest;
        }
      }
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
