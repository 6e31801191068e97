package fleetwarm.node.serve;

import fleetwarm.node.replica.Replica;
import fleetwarm.node.store.Holding;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Presence;
import fleetwarm.protocol.Request.Bid;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Stance;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Takes each bid to the {@link Election} of its build and cohort. Any thread may call it. */
final class Elections {
  /** One that is forgotten is as after a restart: its seeders tell it all again. */
  private static final int MOST = 16_384;

  /** After a start, an outage or a freeze, every seeder is heard again within this time. */
  static final long LISTEN_MS = Stance.LEASE_MS / 3;

  private static final long LONGEST_BEAT_MS = Stance.LEASE_MS / 3;

  private final ServingContext context;
  private final Revocations revocations;
  private final Readings readings;
  private final BuildRecords records;

  /** The one that was used last comes last. */
  private final Map<Contest, Election> elections = new LinkedHashMap<>(16, 0.75f, true);

  /** Those whose round the store has refused. Their seeders may have said their last word. */
  private final Map<Contest, Scope> unstored = new ConcurrentHashMap<>();

  private volatile boolean isUnused = true;
  private volatile long beatAtMs;
  private volatile long listensUntilMs = Long.MIN_VALUE;

  Elections(
      ServingContext context, Revocations revocations, Readings readings, BuildRecords records) {
    this.records = records;
    this.readings = readings;
    this.context = context;
    this.revocations = revocations;
    beat(/* isReady= */ false);
  }

  /** Call it often, from one thread. A node that has never had a build has missed no seeder. */
  void beat(boolean isReady) {
    long nowMs = context.nowMs();
    if (!isReady || nowMs - beatAtMs > LONGEST_BEAT_MS) {
      isUnused = isUnused && context.shelf().builds().isEmpty();
      listensUntilMs = isUnused ? Long.MIN_VALUE : nowMs + LISTEN_MS;
    }
    beatAtMs = nowMs;
  }

  /** See {@link Presence#steadyMs}. */
  long steadyMs() {
    long nowMs = context.nowMs();
    long sinceMs = Math.max(listensUntilMs, nowMs - Presence.MEMORY_MS + LISTEN_MS) - LISTEN_MS;
    return nowMs - beatAtMs > LONGEST_BEAT_MS ? 0 : Math.max(0, nowMs - sinceMs);
  }

  /** Call it every second. */
  void storeAgain() {
    for (Contest contest : List.copyOf(unstored.keySet())) {
      Scope scope = unstored.remove(contest);
      if (scope != null) {
        store(contest.build().fingerprint(), contest.cohort(), scope);
      }
    }
  }

  void hear(Bid bid, Reply reply) {
    boolean asksForAPlace = bid.stance() == Stance.STARTING || bid.stance() == Stance.RUNNING;
    long nowMs = context.nowMs();
    if (asksForAPlace && (nowMs < listensUntilMs || nowMs - beatAtMs > LONGEST_BEAT_MS)) {
      reply.answer(
          new Answer.Refused(Answer.Reason.NOT_READY, "the node has yet to hear who seeds"));
      return;
    }
    isUnused = false;
    if (bid.stance().isOfASeeder()) {
      // In no queue, or a busy node would take its seeders for lost, and add to its load.
      Answer answer = answerSeeder(bid);
      store(bid.fingerprint(), bid.cohort(), reply.scope());
      reply.answer(answer);
      return;
    }
    context
        .replica()
        .ask(
            reply,
            replica -> {
              // On the small side of a partition, a seeder could save nothing.
              if (replica.standing().isReady()) {
                int rank = rank(bid, replica.place(), inTouch(replica));
                readings.answer(reply, () -> answer(bid, rank, reply));
              } else {
                reply.answer(replica.standing().refusal());
              }
            });
  }

  /** For each member, in their order. */
  private static List<Boolean> inTouch(Replica replica) {
    List<Boolean> members = new ArrayList<>();
    replica.peers().stream().map(NodeStatus.Peer::reachable).forEach(members::add);
    members.add(replica.place(), true);
    return members;
  }

  /** Each build has another member first, and the rest follow in a ring. */
  static int rank(Bid bid, int self, List<Boolean> inTouch) {
    int rank = 0;
    for (int member = Math.floorMod(bid.fingerprint().prefix(), inTouch.size());
        member != self;
        member = (member + 1) % inTouch.size()) {
      rank += inTouch.get(member) ? 1 : 0;
    }
    return rank;
  }

  private Answer answer(Bid bid, int rank, Reply reply) {
    // Nobody would take the code, and every instance seems to lack it.
    if (revocations.has(bid.fingerprint())) {
      return new Answer.Casting(Answer.Casting.Verdict.TAKEN, Answer.Casting.NO_REPORTS);
    }
    Holding build = context.shelf().build(bid.fingerprint());
    Contest contest = new Contest(build.id(), bid.cohort());
    BuildNotes told = records.of(build).notes();
    if (!reply.isReader() && new Cohorts(told).overlooks(bid.cohort())) {
      context.replica().forClient(replica -> stamp(contest, Round.NONE, reply.scope(), replica));
    }
    Round stamped = contest.stamped(context.shelf());
    Round noted = contest.noted(told);
    Election election = electionOf(contest);
    synchronized (election) {
      boolean hadGivenUp = election.hasGivenUp();
      election.learn(stamped, context.nowMs());
      if (noted.number() > election.round().number() && contest.hasCode(context.shelf())) {
        election.learn(noted, context.nowMs());
      }
      election.reseed(told.repair().request());
      Answer answer =
          election.hear(
              bid,
              rank,
              () -> !contest.hasOnlyUnfinishedRuns(told) && contest.hasCode(context.shelf()),
              context.nowMs());
      if (election.hasGivenUp() && !hadGivenUp) {
        context
            .log()
            .warn(
                "{} seeders of {} have died unfinished, so no more will be replaced; run 'fleetwarm reseed' to try again",
                Losses.MOST_DEATHS,
                bid.fingerprint());
      }
      return answer;
    }
  }

  /** It reads nothing from the disk. */
  private Answer answerSeeder(Bid bid) {
    Holding build = context.shelf().build(bid.fingerprint());
    if (bid.stance() == Stance.DONE && build.id().epoch() > 0 && build.entries() == 0) {
      // It has yet to learn that a retire has dropped its code.
      return new Answer.Casting(Answer.Casting.Verdict.TAKEN, Answer.Casting.NO_REPORTS);
    }
    Election election = electionOf(new Contest(build.id(), bid.cohort()));
    synchronized (election) {
      return election.hear(bid, /* rank= */ 0, () -> false, context.nowMs());
    }
  }

  /**
   * Stamps the build with its round, unless the store is as far. Call it when a seeder has spoken
   * or saved code. An empty build needs none until it has given up, for {@code reseed} to find it.
   */
  void store(Hash fingerprint, String cohort, Scope scope) {
    Holding build = context.shelf().build(fingerprint);
    Contest contest = new Contest(build.id(), cohort);
    Election election = knownElection(contest);
    if (election != null && (build.entries() > 0 || hasGivenUp(election))) {
      context.replica().forClient(replica -> store(contest, election, scope, replica));
    }
  }

  private static boolean hasGivenUp(Election election) {
    synchronized (election) {
      return election.hasGivenUp();
    }
  }

  private void store(Contest contest, Election election, Scope scope, Replica replica) {
    Round stamped = contest.stamped(context.shelf());
    Round round;
    synchronized (election) {
      election.learn(stamped, context.nowMs());
      round = election.round();
    }
    if (round.number() > stamped.number()) {
      stamp(contest, round, scope, replica);
    }
  }

  private void stamp(Contest contest, Round round, Scope scope, Replica replica) {
    Stamps.alone(contest.build(), scope, contest.topic(), round.number())
        .ifPresent(
            publish ->
                replica.publish(
                    publish,
                    answer -> {
                      if (answer instanceof Answer.Refused && unstored.size() < MOST) {
                        unstored.put(contest, scope);
                      }
                    }));
  }

  private synchronized @Nullable Election knownElection(Contest contest) {
    return elections.get(contest);
  }

  private synchronized Election electionOf(Contest contest) {
    Election election = elections.computeIfAbsent(contest, unknown -> new Election());
    if (elections.size() > MOST) {
      elections.remove(elections.keySet().iterator().next());
    }
    return election;
  }
}
