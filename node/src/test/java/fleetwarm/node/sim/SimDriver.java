package fleetwarm.node.sim;

import static fleetwarm.node.sim.Promises.check;
import static fleetwarm.node.sim.SimCanary.BUILD;

import fleetwarm.client.CacheClient;
import fleetwarm.client.Exchange;
import fleetwarm.client.Exchange.Stage;
import fleetwarm.client.Following;
import fleetwarm.client.Nodes;
import fleetwarm.node.serve.Stretch;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Segment;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;

/**
 * Drives the client's real {@link Following} in simulated time. While the schedule is rough,
 * requests fail on a whim, downloads are slow or break off, and the whole instance pauses.
 */
final class SimDriver {
  /** Faults planted between the real nodes and the real client. */
  enum Bug {
    NONE(""),
    /** A node that holds a poll and says nothing is waited for. */
    DEAF_TO_SILENCE("an idle follower is late"),
    /** A download that breaks counts as whole. */
    KEEP_THE_POSITION_OF_A_BROKEN_ANSWER("a follower has missed"),
    /** The head's word of a revocation is lost. */
    OVERLOOK_A_REVOCATION("a follower");

    /** Words from the message of the check that must catch it. */
    final String symptom;

    Bug(String symptom) {
      this.symptom = symptom;
    }
  }

  private static final long MS = 1_000_000;

  /** Simulated requests are not sealed. */
  private static final FleetKey UNUSED_KEY = FleetKey.generate();

  final SimInstance instance;
  int segments;
  int heartbeats;

  /** Requests that have told what to leave out. */
  int rests;

  private final ServingSchedule schedule;
  private final World world;
  private final Bug bug;
  private final SegmentOpener opener;
  private final List<Integer> seats;
  private final Following following;
  private long pausedUntilMs;
  private long wakeMs = Long.MAX_VALUE;

  SimDriver(ServingSchedule schedule, List<Integer> seats, Bug bug) {
    this.schedule = schedule;
    this.seats = seats;
    this.bug = bug;
    world = schedule.world;
    instance = new SimInstance(schedule);
    opener = new SegmentOpener(schedule.sealer);
    var config = new CacheClient.Config(List.of(), UNUSED_KEY, BUILD, instance.cohort);
    Random random = new Random(world.random.nextLong());
    following = new Following(config, instance, new Links(), random, world.nowMs() * MS);
    wakeAfter(0);
  }

  private void wakeAfter(long ms) {
    long atMs = Math.max(world.nowMs() + ms, pausedUntilMs);
    if (atMs < wakeMs) {
      wakeMs = atMs;
      world.after(atMs - world.nowMs(), this::step);
    }
  }

  private void step() {
    if (world.nowMs() != wakeMs) {
      return;
    }
    wakeMs = Long.MAX_VALUE;
    long nowNs = world.nowMs() * MS;
    if (following.isDue(nowNs) && roughly(0.05)) {
      pausedUntilMs = world.nowMs() + 1 + world.random.nextLong(6_000);
    } else if (following.isDue(nowNs)) {
      following.ask(null, nowNs);
    }
    long nextNs = following.step(nowNs);
    instance.checkStep();
    wakeAfter(Math.max(0, (nextNs - nowNs + MS - 1) / MS));
  }

  private boolean roughly(double probability) {
    return schedule.rough && world.chance(probability);
  }

  private final class Links implements Nodes {
    private final Map<Integer, Call> latest = new HashMap<>();

    @Override
    public int size() {
      return seats.size();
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
      Call call = new Call((Request.Follow) request, silenceMs, deadlineNs);
      Call last = latest.put(node, call);
      if (last != null) {
        last.abandon();
      }
      call.send(seats.get(node));
      return call;
    }

    @Override
    public Exchange poll(int node, Request request, int silenceMs, long deadlineNs) {
      Exchange poll = ask(node, request, silenceMs, deadlineNs);
      poll.isHeld = Heartbeat.mostFor(request) > 0;
      return poll;
    }

    @Override
    public void keepOnly(Exchange winner) {
      latest.values().stream().filter(call -> !call.equals(winner)).forEach(Call::abandon);
      if (winner instanceof Call call) {
        call.beginToRead();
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
    private final Request.Follow follow;
    private final int silenceMs;
    private final long deadlineNs;
    private final SimInstance.Asked asked;
    private final SimReply reply = new SimReply(this::receive);
    private final Queue<Segment> body = new ArrayDeque<>();
    private SimService service;
    private long heardMs = world.nowMs();
    private int breaksAt = -1;

    Call(Request.Follow follow, int silenceMs, long deadlineNs) {
      this.follow = follow;
      takesVariants = true;
      rests += follow.cursor().had().isEmpty() ? 0 : 1;
      this.silenceMs = roughly(0.3) ? 1 + (int) world.skewed(silenceMs) : silenceMs;
      this.deadlineNs = deadlineNs;
      asked = instance.ask(follow);
    }

    void send(int seat) {
      List<SimService> there =
          schedule.services().stream().filter(each -> each.node.index == seat).toList();
      if (there.isEmpty() || roughly(0.15)) {
        world.after(1, () -> turn(Stage.FAILED));
        return;
      }
      service = world.anyOf(there);
      reply.onHeartbeat = this::takeHeartbeat;
      service.node.after(1 + world.skewed(10), () -> service.service.handle(follow, reply));
      world.after(silenceMs, this::listen);
      report();
    }

    /** Reports change the ranking, and so have packs pressed anew. */
    private void report() {
      List<Request.Outcome> outcomes = roughly(0.2) ? instance.takeOutcomes() : List.of();
      if (!outcomes.isEmpty()) {
        Request report = new Request.Report(BUILD, instance.cohort, outcomes);
        SimReply unheard = new SimReply((answer, none) -> {});
        service.node.after(0, () -> service.service.handle(report, unheard));
      }
    }

    private void takeHeartbeat() {
      heartbeats++;
      if (stage == Stage.WAITING) {
        heldNs += (world.nowMs() - heardMs) * MS;
        heardMs = world.nowMs();
      }
    }

    private void listen() {
      long leftMs = (deadlineNs + heldNs) / MS - world.nowMs();
      long quietMs = world.nowMs() - heardMs;
      if (reply.abandoned || stage.compareTo(Stage.ANSWERED) >= 0) {
        return;
      } else if (leftMs <= 0) {
        abandon();
        turn(Stage.FAILED);
      } else if (quietMs < silenceMs) {
        world.after(silenceMs - quietMs, this::listen);
      } else {
        turn(bug == Bug.DEAF_TO_SILENCE ? Stage.WAITING : Stage.SILENT);
        world.after(leftMs, this::listen);
      }
    }

    /** The bytes take a while, in which the node may drop the edition. */
    private void receive(Answer answer, Stretch stretch) {
      if (answer instanceof Answer.Segments named) {
        instance.checkAnswer(asked, named);
      }
      world.after(
          world.skewed(roughly(0.2) ? 2_000 : 20),
          () -> {
            if (!reply.abandoned && service.isAlive()) {
              arrive(answer, stretch);
            }
            if (stretch != null && service.isAlive()) {
              stretch.release().run();
            }
          });
    }

    private void arrive(Answer answer, Stretch stretch) {
      head = answer;
      if (answer instanceof Answer.Segments named) {
        body.addAll(opener.open(named, stretch));
        bodyLeft = body.stream().mapToLong(Segment::bytes).sum();
        breaksAt = roughly(0.2) ? world.random.nextInt(body.size() + 1) : -1;
        head = misread(named);
      }
      turn(Stage.ANSWERED);
    }

    private Answer.Segments misread(Answer.Segments named) {
      List<byte[]> nonces = named.nonces();
      if (bug == Bug.KEEP_THE_POSITION_OF_A_BROKEN_ANSWER && breaksAt >= 0) {
        nonces = nonces.subList(0, breaksAt);
      } else if (bug != Bug.OVERLOOK_A_REVOCATION) {
        return named;
      }
      return new Answer.Segments(named.position(), 1, 1, nonces, named.isPartial());
    }

    void beginToRead() {
      instance.read(asked, (Answer.Segments) head);
      readOn(0, 0);
    }

    /** A segment may take long enough for the client to try another node, or to poll beside it. */
    private void readOn(int taken, long leftMs) {
      if (reply.abandoned || body.isEmpty()) {
        return;
      }
      long waitMs = Math.min(1 + leftMs, 50);
      world.after(
          waitMs,
          () -> {
            waitedNs += waitMs * MS;
            frameLeft = body.element().bytes();
            if (segment != null || leftMs > 0) {
              wakeAfter(0);
              readOn(taken, Math.max(0, leftMs - waitMs));
            } else if (taken == breaksAt || !service.isAlive()) {
              turn(Stage.FAILED);
            } else {
              segment = body.remove();
              bodyLeft -= segment.bytes();
              segments++;
              wakeAfter(0);
              readOn(taken + 1, roughly(0.05) ? world.skewed(2_000) : 0);
            }
          });
    }

    private void turn(Stage next) {
      stage = next;
      wakeAfter(0);
    }

    void abandon() {
      reply.abandoned = true;
    }

    @Override
    public void fail(Exception cause) {
      check(!(cause instanceof RuntimeException), () -> "the client refuses an answer: " + cause);
      super.fail(cause);
    }
  }
}
