package fleetwarm.client;

import fleetwarm.client.Exchange.Stage;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Segment;
import fleetwarm.protocol.SegmentWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Nodes with links of a given speed, and one real {@link Following}, in time that a test counts.
 */
final class ModelCache {
  enum Health {
    WELL,
    /** It takes requests, and answers them once it is well. */
    HANGS,
    REFUSES,
    DEAD
  }

  static final class Node {
    Health health = Health.WELL;
    int answerMs = 2;
    int bytesPerMs = 100_000;
    boolean losesHeartbeats;
    boolean losesEveryOtherHeartbeat;
    boolean isFull;
    int delayMs;
    int breaksAfterSegments = Integer.MAX_VALUE;
    long sentBytes;
  }

  /** A request, and when the client sent it. */
  record Asked(int node, Request.Follow follow, long atMs) {
    boolean isForAPack() {
      return follow.cursor().position().length == 0;
    }
  }

  private record Saved(Entry entry, byte[] code, long atMs) {}

  private static final long MS = 1_000_000;
  private static final FleetKey KEY = FleetKey.generate();

  final List<Node> nodes;
  final List<Asked> requests = new ArrayList<>();
  final Fixture.Recorder instance = new Fixture.Recorder();
  final SharedState shared = new SharedState(instance, SharedState.standardBudget());
  long nowMs;
  int crowd = 1;
  boolean isRevoked;

  private final Random random;
  private final List<Saved> saved = new ArrayList<>();
  private final SegmentWriter writer = new SegmentWriter(Fixture.BUILD);
  private final List<Segment> chain = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();
  private Following following;

  ModelCache(int size, long seed) {
    nodes = Stream.generate(Node::new).limit(size).toList();
    random = new Random(seed);
    writer.compressWith(SegmentWriter.Effort.NONE);
  }

  /** Saves so many entries, each in a segment of its own. */
  void save(int count, int bytes) {
    for (int i = 0; i < count; i++) {
      byte[] code = new byte[bytes];
      random.nextBytes(code);
      Label label = new Label(Fixture.BUILD, "r" + saved.size(), "", 1, 99);
      Entry entry = Entry.of(label, Chunk.of(code).hash(), List.of());
      saved.add(new Saved(entry, code, following == null ? Long.MIN_VALUE : nowMs));
      writer.add(entry, hash -> code);
      chain.addAll(writer.flush());
    }
  }

  boolean hasTheLatest() {
    return instance.routines().contains("r" + (saved.size() - 1));
  }

  void runFor(long ms) {
    long endMs = nowMs + ms;
    msUntil(() -> nowMs == endMs);
  }

  /** Starts the client if this is the first call. It gives up after ten minutes. */
  long msUntil(BooleanSupplier condition) {
    if (following == null) {
      var config = new CacheClient.Config(List.of(), KEY, Fixture.BUILD, "");
      following = new Following(config, shared, new Links(), random, 0);
    }
    long startMs = nowMs;
    for (long wakeNs = 0; !condition.getAsBoolean() && nowMs < startMs + 600_000; nowMs++) {
      calls.removeIf(call -> call.isAborted);
      for (Call call : calls) {
        wakeNs = call.tick() ? 0 : wakeNs;
      }
      while (wakeNs <= nowMs * MS) {
        if (following.isDue(nowMs * MS)) {
          following.ask(null, nowMs * MS);
        }
        wakeNs = following.step(nowMs * MS);
      }
    }
    return nowMs - startMs;
  }

  private final class Links implements Nodes {
    private final Call[] latest = new Call[nodes.size()];

    @Override
    public int size() {
      return nodes.size();
    }

    @Override
    public long roundTripNs() {
      return MS;
    }

    @Override
    public int silenceMs() {
      return 100;
    }

    @Override
    public boolean areOutdated() {
      return false;
    }

    @Override
    public Exchange ask(int node, Request request, int silenceMs, long deadlineNs) {
      if (latest[node] != null) {
        latest[node].isAborted = true;
      }
      Asked asked = new Asked(node, (Request.Follow) request, nowMs);
      requests.add(asked);
      latest[node] = new Call(asked, silenceMs, deadlineNs);
      calls.add(latest[node]);
      return latest[node];
    }

    @Override
    public Exchange poll(int node, Request request, int silenceMs, long deadlineNs) {
      Exchange poll = ask(node, request, silenceMs, deadlineNs);
      poll.isHeld = Heartbeat.mostFor(request) > 0;
      return poll;
    }

    @Override
    public void keepOnly(Exchange winner) {
      for (Call call : latest) {
        if (call != null) {
          call.isAborted |= !call.equals(winner);
        }
      }
    }

    @Override
    public Nodes beside() {
      return new Links();
    }

    @Override
    public void close() {
      keepOnly(null);
    }
  }

  private final class Call extends Exchange {
    private final Asked asked;
    private final Node node;
    private final int silenceMs;
    private final long deadlineNs;
    private final List<Segment> body = new ArrayList<>();
    private boolean isAborted;
    private int segments;

    Call(Asked asked, int silenceMs, long deadlineNs) {
      this.asked = asked;
      this.silenceMs = silenceMs;
      this.deadlineNs = deadlineNs;
      node = nodes.get(asked.node());
    }

    /** Lets a millisecond pass, and returns whether a driver would wake the client. */
    boolean tick() {
      Stage before = stage;
      if (stage == Stage.FAILED || (stage == Stage.ANSWERED && body.isEmpty())) {
        return false;
      } else if (node.health == Health.DEAD || segments == node.breaksAfterSegments) {
        stage = Stage.FAILED;
      } else if (stage == Stage.ANSWERED) {
        send();
      } else {
        await(nowMs - asked.atMs());
      }
      return stage != before || segment != null;
    }

    private void await(long ms) {
      boolean isHeard = ms >= node.answerMs && node.health != Health.HANGS;
      if (isHeard && node.health == Health.REFUSES) {
        delayMs = node.delayMs;
        isNodeFull = node.isFull;
        head = new Answer.Refused(Answer.Reason.NOT_READY, "catching up");
        stage = Stage.ANSWERED;
      } else if (isHeard && (isRevoked || ms >= asked.follow().waitMs() || !lacking().isEmpty())) {
        body.addAll(isRevoked ? List.of() : lacking());
        List<byte[]> nonces = Collections.nCopies(body.size(), new byte[0]);
        head = new Answer.Segments(new byte[] {1}, 1, crowd, nonces, false, isRevoked, 0);
        bodyLeft = body.stream().mapToLong(Segment::bytes).sum();
        stage = Stage.ANSWERED;
      } else if (nowMs * MS >= deadlineNs + heldNs) {
        stage = Stage.FAILED;
      } else if (ms - heldNs / MS >= silenceMs) {
        stage = Stage.SILENT;
      } else if (isHeard && isHeld && !node.losesHeartbeats && ms % heartbeatMs() == 0) {
        heldNs = ms * MS;
      }
    }

    private int heartbeatMs() {
      return (node.losesEveryOtherHeartbeat ? 2 : 1) * Heartbeat.INTERVAL_MS;
    }

    private List<Segment> lacking() {
      if (!asked.follow().cursor().looksBack()) {
        int next = chain.size();
        while (next > 0 && chain.get(next - 1).chain() != asked.follow().cursor().chain()) {
          next--;
        }
        return chain.subList(next, chain.size());
      }
      SegmentWriter recent = new SegmentWriter(Fixture.BUILD);
      for (Saved each : saved) {
        if (each.atMs() >= nowMs - asked.follow().cursor().lookBackMs()) {
          recent.add(each.entry(), hash -> each.code());
        }
      }
      return recent.flush();
    }

    private void send() {
      frameLeft = frameLeft > 0 ? frameLeft : body.get(0).bytes();
      int bytes = node.health == Health.HANGS ? 0 : Math.min(frameLeft, node.bytesPerMs);
      waitedNs += MS;
      node.sentBytes += bytes;
      bodyLeft -= bytes;
      frameLeft -= bytes;
      segment = frameLeft == 0 ? body.remove(0) : null;
      segments += frameLeft == 0 ? 1 : 0;
    }
  }
}
