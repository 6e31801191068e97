package fleetwarm.node.sim;

import static fleetwarm.node.sim.Promises.check;
import static fleetwarm.node.sim.SimCanary.BUILD;

import fleetwarm.node.serve.Stretch;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Incoming;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import fleetwarm.protocol.Segment;
import fleetwarm.protocol.SegmentReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads the pack and the feed from the services' files, and checks every answer. While the schedule
 * is rough it changes nodes on a whim, falls behind, and breaks off downloads.
 */
final class SimFollower {
  private static final long SILENCE_MS = 3_000;
  private static final long HELD_SILENCE_MS = Heartbeat.INTERVAL_MS + 300;
  private static final long WATCH_MS = 100;

  /** One request, and what had been promised when it was sent. */
  private record Asked(
      SimService of, boolean isBoot, int saved, long retiredTo, boolean wasRevoked) {}

  int segments;
  int completeAnswers;
  int heartbeats;
  boolean hasHeardOfRevocation;

  private final ServingSchedule schedule;
  private final World world;
  private final SimCanary canary;
  private final String cohort;
  private final Outgoing opener;
  private final SegmentReader reader = new SegmentReader(BUILD);
  private final Set<String> routines = new HashSet<>();
  private final List<Request.Outcome> outcomes = new ArrayList<>();
  private byte[] position = Cursor.START.position();
  private SimService node;
  private int emptyAnswers;

  SimFollower(ServingSchedule schedule, Sealer sealer) {
    this.schedule = schedule;
    world = schedule.world;
    canary = schedule.canary;
    cohort = world.anyOf(SimCanary.COHORTS);
    opener = openerOfSegments(sealer);
  }

  /** Simulated answers are not sealed, so one real exchange brings the pack key. */
  static Outgoing openerOfSegments(Sealer sealer) {
    Outgoing opener = new Outgoing(sealer, 0, new Request.Follow(BUILD, "", Cursor.START, 0));
    Answer head = new Answer.Segments(new byte[0], 1, 1, List.of(new byte[Sealer.NONCE_BYTES]));
    opener.openAnswer(new Incoming(sealer, opener.body()).answer(head));
    return opener;
  }

  void poll() {
    List<SimService> up = schedule.services();
    if (up.isEmpty()) {
      world.after(100, this::poll);
      return;
    }
    if (node == null || !up.contains(node) || roughly(0.15)) {
      node = world.anyOf(up);
    }
    SimService to = node;
    Asked asked =
        new Asked(
            to,
            position.length == 0,
            canary.saved.size(),
            canary.retiredTo,
            schedule.revoker.isSaved);
    Request follow =
        new Request.Follow(
            BUILD,
            cohort,
            new Cursor(reader.chain(), position),
            Heartbeat.waitMsAfter(emptyAnswers));
    SimReply[] reply = {null};
    reply[0] = new SimReply((answer, stretch) -> receive(asked, reply[0], answer, stretch));
    to.node.after(world.skewed(10), () -> to.service.handle(follow, reply[0]));
    long usualMs = Heartbeat.mostFor(follow) > 0 ? HELD_SILENCE_MS : SILENCE_MS;
    watch(reply[0], roughly(0.3) ? 1 + world.skewed(SILENCE_MS) : usualMs, 0);
    report(to);
  }

  private void watch(SimReply reply, long patienceMs, long silentMs) {
    int before = reply.heartbeats;
    world.after(
        WATCH_MS,
        () -> {
          heartbeats += reply.heartbeats - before;
          long nowSilentMs = reply.heartbeats > before ? 0 : silentMs + WATCH_MS;
          if (!reply.ended && nowSilentMs < patienceMs) {
            watch(reply, patienceMs, nowSilentMs);
          } else if (!reply.ended) {
            reply.abandoned = true;
            moveOn();
          }
        });
  }

  /** Reports change the ranking, and so have packs pressed anew. */
  private void report(SimService to) {
    if (!outcomes.isEmpty() && roughly(0.2)) {
      Request report = new Request.Report(BUILD, cohort, List.copyOf(outcomes));
      outcomes.clear();
      to.node.after(0, () -> to.service.handle(report, new SimReply((answer, none) -> {})));
    }
  }

  /** The download takes a while, in which the node may drop the edition. */
  private void receive(Asked asked, SimReply reply, Answer answer, Stretch stretch) {
    if (answer instanceof Answer.Segments head && !head.isPartial()) {
      schedule.revoker.checkAnswer(asked.wasRevoked(), head);
    }
    world.after(
        world.skewed(roughly(0.2) ? 2_000 : 20),
        () -> {
          if (!reply.abandoned) {
            if (answer instanceof Answer.Segments head && download(asked, head, stretch)) {
              accept(asked, head);
            } else {
              moveOn();
            }
          }
          if (stretch != null && asked.of().isAlive()) {
            stretch.release().run();
          }
        });
  }

  /** Returns whether it came to its end. */
  private boolean download(Asked asked, Answer.Segments head, Stretch stretch) {
    if (!asked.of().isAlive()) {
      return false;
    }
    ByteBuffer body = read(stretch);
    int breaksAt = roughly(0.2) ? world.random.nextInt(head.nonces().size() + 1) : -1;
    for (int i = 0; i < head.nonces().size() && i != breaksAt; i++) {
      byte[] frame = new byte[body.getInt(body.position())];
      body.get(frame);
      take(asked, head, opener.openSegment(head.nonces().get(i), frame));
    }
    return breaksAt < 0;
  }

  /** The stretch may be null. */
  static ByteBuffer read(Stretch stretch) {
    ByteBuffer body = ByteBuffer.allocate(stretch == null ? 0 : (int) stretch.length());
    try {
      for (Stretch.Piece piece : stretch == null ? List.<Stretch.Piece>of() : stretch.pieces()) {
        body.limit(body.position() + (int) piece.length());
        check(
            piece.file().read(body, piece.offset()) == piece.length(),
            () -> "a stretch runs past its file");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return body.flip();
  }

  private void take(Asked asked, Answer.Segments head, Segment segment) {
    segments++;
    for (Received entry : reader.read(segment)) {
      if (schedule.revokes && Note.isNote(entry.routine())) {
        continue;
      }
      SimCanary.Made made = canary.recognize(entry);
      check(made.epoch() >= asked.retiredTo(), () -> "a poll brings " + made);
      routines.add(made.routine());
      outcomes.add(new Request.Outcome(entry.variant(), world.chance(0.7)));
    }
  }

  private void accept(Asked asked, Answer.Segments head) {
    if (head.isRevoked()) {
      check(schedule.revokes, () -> "nobody has revoked the build");
      routines.clear();
      hasHeardOfRevocation = true;
      emptyAnswers = 0;
      world.after(300, this::poll);
      return;
    }
    position = head.position();
    emptyAnswers = head.nonces().isEmpty() ? emptyAnswers + 1 : 0;
    check(
        position.length > 0 || (asked.isBoot() && emptyAnswers == 0),
        () -> "an answer without a position is no piece of a pack");
    check(asked.isBoot() || !head.isPartial(), () -> "a poll is partial");
    if (position.length > 0 && !head.isPartial()) {
      completeAnswers++;
      List<String> lacking = lacking(asked.saved());
      check(lacking.isEmpty(), () -> "a follower has missed " + lacking);
    }
    world.after(roughly(0.05) ? world.random.nextLong(6_000) : world.skewed(50), this::poll);
  }

  /** Of the first so many saved entries. */
  List<String> lacking(int saved) {
    return canary.saved.subList(0, saved).stream()
        .filter(made -> canary.owes(made) && !routines.contains(made.routine()))
        .map(SimCanary.Made::routine)
        .toList();
  }

  private void moveOn() {
    List<SimService> up = schedule.services();
    node = up.isEmpty() ? null : up.get((up.indexOf(node) + 1) % up.size());
    world.after(20 + world.skewed(200), this::poll);
  }

  private boolean roughly(double probability) {
    return schedule.rough && world.chance(probability);
  }
}
