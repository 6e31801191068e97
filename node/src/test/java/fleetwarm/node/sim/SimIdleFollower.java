package fleetwarm.node.sim;

import static fleetwarm.node.sim.SimCanary.BUILD;

import fleetwarm.client.CacheClient;
import fleetwarm.client.Exchange;
import fleetwarm.client.Exchange.Stage;
import fleetwarm.client.Following;
import fleetwarm.client.Nodes;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Request;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** The client's real {@link Following} of an empty build, whose every word costs a node time. */
final class SimIdleFollower implements Nodes {
  private static final long MS = 1_000_000;
  private static final CacheClient.Config CONFIG =
      new CacheClient.Config(List.of(), FleetKey.generate(), BUILD, "");

  int connections;

  /** When a node last told it that there is nothing new. */
  long vouchedAtMs;

  private final SimCluster cluster;
  private final World world;
  private final Map<SimNode, SimProcessor> processors;
  private final List<SimNode> nodes;
  private final Call[] latest;
  private final Following following;
  private long wakeMs = Long.MAX_VALUE;

  SimIdleFollower(SimCluster cluster, Map<SimNode, SimProcessor> processors, List<SimNode> nodes) {
    this.cluster = cluster;
    this.processors = processors;
    this.nodes = nodes;
    world = cluster.world;
    latest = new Call[nodes.size()];
    Random random = new Random(world.random.nextLong());
    following = new Following(CONFIG, entries -> {}, this, random, world.nowMs() * MS);
    wakeAfter(0);
  }

  private void wakeAfter(long ms) {
    if (world.nowMs() + ms < wakeMs) {
      wakeMs = world.nowMs() + ms;
      world.after(ms, this::step);
    }
  }

  private void step() {
    if (world.nowMs() == wakeMs) {
      wakeMs = Long.MAX_VALUE;
      long nowNs = world.nowMs() * MS;
      if (following.isDue(nowNs)) {
        following.ask(null, nowNs);
      }
      wakeAfter(Math.max(0, (following.step(nowNs) - nowNs + MS - 1) / MS));
    }
  }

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
    Call last = latest[node];
    boolean isKept = last != null && last.stage == Stage.ANSWERED;
    hangUp(node);
    latest[node] = new Call(nodes.get(node), silenceMs, deadlineNs);
    latest[node].send(request, isKept);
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
    for (int node = 0; node < latest.length; node++) {
      if (latest[node] != winner) {
        hangUp(node);
      }
    }
  }

  private void hangUp(int node) {
    if (latest[node] != null) {
      latest[node].reply.abandoned = true;
      latest[node] = null;
    }
  }

  @Override
  public Nodes beside() {
    throw new AssertionError("an empty build has no long download");
  }

  @Override
  public void close() {
    keepOnly(null);
  }

  private final class Call extends Exchange {
    private final SimReply reply;
    private final SimNode node;
    private final SimProcessor processor;
    private final int silenceMs;
    private final long deadlineNs;
    private long heardMs = world.nowMs();

    Call(SimNode node, int silenceMs, long deadlineNs) {
      this.node = node;
      this.silenceMs = silenceMs;
      this.deadlineNs = deadlineNs;
      processor = processors.get(node);
      reply = new SimReply((answer, none) -> write(() -> take(answer)));
      reply.onHeartbeat = () -> write(this::takeHeartbeat);
    }

    void send(Request request, boolean isKept) {
      Runnable handle = () -> cluster.serviceOf(node).service.handle(request, reply);
      if (isKept) {
        processor.serve(SimProcessor.REQUEST_MS, handle);
      } else {
        connections++;
        processor.connect(reply::isAbandoned, handle);
      }
      world.after(silenceMs, this::listen);
    }

    private void write(Runnable arrive) {
      if (!reply.abandoned) {
        processor.serve(SimProcessor.HEARTBEAT_MS, arrive);
      }
    }

    private void takeHeartbeat() {
      if (stage == Stage.WAITING && !reply.abandoned) {
        heldNs += (world.nowMs() - heardMs) * MS;
        heardMs = world.nowMs();
        vouchedAtMs = heardMs;
      }
    }

    private void take(Answer answer) {
      if (!reply.abandoned) {
        head = answer;
        vouchedAtMs = answer instanceof Answer.Segments ? world.nowMs() : vouchedAtMs;
        turn(Stage.ANSWERED);
      }
    }

    private void listen() {
      long leftMs = (deadlineNs + heldNs) / MS - world.nowMs();
      long patienceMs = heardMs + silenceMs - world.nowMs();
      if (reply.abandoned || stage == Stage.ANSWERED) {
        return;
      } else if (leftMs <= 0) {
        reply.abandoned = true;
        turn(Stage.FAILED);
      } else if (patienceMs > 0) {
        world.after(patienceMs, this::listen);
      } else {
        turn(Stage.SILENT);
        world.after(leftMs, this::listen);
      }
    }

    private void turn(Stage next) {
      stage = next;
      wakeAfter(0);
    }
  }
}
