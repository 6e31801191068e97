package fleetwarm.node.serve;

import fleetwarm.node.replica.Replica;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Listing;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request.Bid;
import fleetwarm.protocol.Stance;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Takes each bid to the {@link Election} of its build and cohort. Any thread may call it. */
final class Elections {
  /** One that is forgotten is as after a restart: its seeders tell it all again. */
  private static final int MOST = 16_384;

  /** After a start, an outage or a freeze, every seeder is heard again within this time. */
  static final long LISTEN_MS = Stance.LEASE_MS / 3;

  private static final long LONGEST_BEAT_MS = Stance.LEASE_MS / 3;

  private record Contest(BuildId build, String cohort) {}

  private final Workshop shop;
  private final Revocations revocations;
  private final Readings readings;

  /** The one that was used last comes last. */
  private final Map<Contest, Election> elections = new LinkedHashMap<>(16, 0.75f, true);

  private volatile boolean isUnused = true;
  private volatile long beatAtMs;
  private volatile long listensUntilMs = Long.MIN_VALUE;

  Elections(Workshop shop, Revocations revocations, Readings readings) {
    this.readings = readings;
    this.shop = shop;
    this.revocations = revocations;
    beat(/* isReady= */ false);
  }

  /** Call it often, from one thread. A node that has never had a build has missed no seeder. */
  void beat(boolean isReady) {
    long nowMs = shop.nowMs();
    if (!isReady || nowMs - beatAtMs > LONGEST_BEAT_MS) {
      isUnused = isUnused && shop.shelf().builds().isEmpty();
      listensUntilMs = isUnused ? Long.MIN_VALUE : nowMs + LISTEN_MS;
    }
    beatAtMs = nowMs;
  }

  void hear(Bid bid, Reply reply) {
    boolean asksForAPlace = bid.stance() == Stance.STARTING || bid.stance() == Stance.RUNNING;
    long nowMs = shop.nowMs();
    if (asksForAPlace && (nowMs < listensUntilMs || nowMs - beatAtMs > LONGEST_BEAT_MS)) {
      reply.answer(
          new Answer.Refused(Answer.Reason.NOT_READY, "the node has yet to hear who seeds"));
      return;
    }
    isUnused = false;
    if (bid.stance().isOfASeeder()) {
      // In no queue, or a busy node would take its seeders for lost, and add to its load.
      reply.answer(answer(bid, /* rank= */ 0));
      return;
    }
    shop.replica()
        .withReplica(
            replica -> {
              // On the small side of a partition, a seeder could save nothing.
              if (replica.standing().isReady()) {
                int rank = rank(bid, replica.place(), inTouch(replica));
                readings.answer(reply, () -> answer(bid, rank));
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

  private Answer answer(Bid bid, int rank) {
    // Nobody would take the code, and every instance seems to lack it.
    if (!bid.stance().isOfASeeder() && revocations.has(bid.fingerprint())) {
      return new Answer.Casting(Answer.Casting.Verdict.TAKEN, Answer.Casting.NO_REPORTS);
    }
    Contest contest = new Contest(shop.shelf().build(bid.fingerprint()).id(), bid.cohort());
    Election election = electionOf(contest);
    synchronized (election) {
      return election.hear(bid, rank, () -> hasCode(contest), shop.nowMs());
    }
  }

  private synchronized Election electionOf(Contest contest) {
    Election election = elections.computeIfAbsent(contest, unknown -> new Election());
    if (elections.size() > MOST) {
      elections.remove(elections.keySet().iterator().next());
    }
    return election;
  }

  /** Notes are counted last, so that one which arrives meanwhile is not taken for code. */
  private boolean hasCode(Contest contest) {
    AtomicLong entries = new AtomicLong();
    shop.shelf().forEachRoutine(contest.build, all -> entries.addAndGet(count(all, contest)));
    for (Note.Kind kind : Note.Kind.values()) {
      entries.addAndGet(-count(shop.shelf().listings(contest.build, kind.routine()), contest));
    }
    return entries.get() > 0;
  }

  private static int count(List<Listing> listings, Contest contest) {
    return Collections.frequency(listings.stream().map(Listing::cohort).toList(), contest.cohort);
  }
}
