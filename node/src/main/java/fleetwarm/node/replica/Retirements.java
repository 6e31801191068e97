package fleetwarm.node.replica;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Answer.Retiring;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Request.Retire;
import fleetwarm.protocol.Request.Retire.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Ends a build's epoch once every member has voted for that. The nodes count the votes themselves,
 * so a tool that vanishes leaves nothing open, and {@link Runoffs} settle what a member that
 * vanishes would.
 *
 * <p>A tool has every member <em>hold</em> the build, and then has each turn its hold into a
 * <em>vote</em>. A hold ends by itself, or with the process, and then cannot become a vote. So a
 * confirmed member that has neither, after any has voted, shows that the attempt has failed. A vote
 * ends only with that or with the epoch. The clock only says when to end a hold. Until a vote is
 * durable no peer hears of it, so it ends as its hold would, and a hung disk holds nobody up.
 *
 * <p>That all have voted must stay true when a disk is lost. So a node takes over the votes of a
 * majority before it is confirmed, and votes count only if each voter knew the others'
 * incarnations. A node that is not confirmed may hold and vote, which vouches for no data: else one
 * that has no room to catch up would block the retire that makes room.
 *
 * <p>That an attempt has failed must stay true too, so no node takes over one of its {@link
 * FailedAttempts}, or holds it again for a recorded request.
 *
 * <p>All holds and votes of an attempt are of one generation. So if all have voted, a new member
 * finds that among those who confirm it, and takes the vote over too.
 */
final class Retirements {
  /** Longer than a tool waits for the slowest member's hold. */
  private static final long HOLD_MS = 5_000;

  /** Longer than a hold and a tool's wait for the count, so that a slow member has its say. */
  private static final long OVERDUE_MS = 18_000;

  /**
   * What only this process knows of a stake.
   *
   * @param ticket rounds since this one began after every member held the build, if it is a vote
   * @param isFirstVote whether no earlier process of this member can have voted on it
   */
  private record Terms(long token, long sinceMs, long ticket, boolean isFirstVote) {}

  private final Self self;
  private final Stakes stakes;
  private final FailedAttempts failed;
  private final Runoffs runoffs;
  private final Store store;
  private final Rounds rounds;
  private final Host host;
  private final Map<Long, Terms> terms = new HashMap<>();
  private int generation;

  Retirements(Self self, Store store, Rounds rounds, BallotBox box, Host host) {
    this.self = self;
    this.store = store;
    this.rounds = rounds;
    this.host = host;
    stakes = self.stakes();
    failed = new FailedAttempts(store);
    runoffs = new Runoffs(self, store, rounds, box);
    Terms resumed = new Terms(host.newId(), host.nowMs(), 0, false);
    stakes.all().forEach(vote -> terms.put(vote.attempt(), resumed));
  }

  /** Those of which no publish may be acknowledged. */
  List<Hash> heldBuilds() {
    return Stream.concat(stakes.all().stream(), stakes.runoffs().stream().map(Runoff::vote))
        .map(Stake::build)
        .filter(store::isCurrent)
        .map(BuildId::fingerprint)
        .toList();
  }

  /** Takes the step, and returns the token of this node's stake. */
  long take(Retire retire) {
    long attempt = retire.attempt();
    Stake hold =
        new Stake(new BuildId(retire.fingerprint(), retire.epoch()), attempt, false, false);
    Stake stake = stakes.of(attempt);
    if (retire.cluster() == self.members().roster().idIn(self.identity().cluster())) {
      if (retire.step() == Step.HOLD && stake == null && !failed.has(hold)) {
        begin(hold);
      } else if (retire.step() == Step.VOTE && stake != null) {
        vote(stake, retire.tokens());
      } else if (retire.step() == Step.RELEASE && hold.equals(stake)) {
        end(hold);
      }
    }
    // A tool takes no token for a sign that the attempt has failed. This one takes no vote.
    long token = termsOf(attempt).token();
    return token == Retiring.NO_TOKEN && stakes.runoffOf(attempt) != null ? host.newId() : token;
  }

  private void begin(Stake stake) {
    if (store.isCurrent(stake.build())) {
      terms.put(stake.attempt(), new Terms(host.newId(), host.nowMs(), rounds.drawTicket(), false));
      stakes.put(stake);
      if (self.standing() == Standing.READY) {
        stakes.unbroken.add(stake.attempt());
      }
    }
  }

  private void vote(Stake stake, List<Long> tokens) {
    Terms held = termsOf(stake.attempt());
    // A tool repeats its vote while it waits, so this also hastens the count.
    long ticket = rounds.drawTicket();
    if (!stake.isVote() && tokens.contains(held.token())) {
      boolean isConfirmed = self.standing() == Standing.READY;
      terms.put(stake.attempt(), new Terms(held.token(), held.sinceMs(), ticket, isConfirmed));
      stakes.put(stake.asVote());
    }
  }

  /** Call before the same rounds can confirm the node. */
  void advance() {
    rounds.peers().stream().flatMap(Retirements::lastWords).forEach(runoffs::hear);
    if (self.standing() != Standing.READY || generation != self.members().generation()) {
      generation = self.members().generation();
      stakes.unbroken.clear();
    }
    if (self.isMovingOn()) {
      return; // Else it could tell the next generation of a vote that it has ended in this one.
    }
    if (self.standing() != Standing.READY) {
      takeOverVotes();
    }
    rounds.peers().stream().flatMap(Retirements::lastWords).forEach(this::hear);
    for (Stake stake : stakes.all()) {
      if (stake.isVote() && haveAllVoted(stake) && !runoffs.showFailureOf(stake)) {
        store.raiseEpoch(stake.next());
      }
      if (store.isCurrent(stake.build()) && hasLapsed(stake)) {
        stakes.withdraw(stake);
        end(stake);
      } else if (!store.isCurrent(stake.build()) || (stake.isVote() && hasFailed(stake))) {
        end(stake);
      } else if (stake.isVote()) {
        keepUp(stake);
      }
    }
    runoffs.advance();
  }

  /** Any save that an earlier process of this member had a part in needed one of those peers. */
  private void keepUp(Stake vote) {
    long vouching =
        rounds.peers().stream()
            .filter(
                peer ->
                    wordsForThisProcess(peer)
                        .filter(self::hasSameMembers)
                        .anyMatch(word -> Runoffs.vouches(word, vote)))
            .count();
    if (vouching >= self.witnessesNeeded()) {
      stakes.unbroken.add(vote.attempt());
    }
    if (host.nowMs() - termsOf(vote.attempt()).sinceMs() >= OVERDUE_MS) {
      runoffs.open(vote);
    }
  }

  /** A confirmed node that has no stake in a peer's vote is the proof that this has failed. */
  void hear(Greeting peer) {
    if (self.standing() == Standing.READY) {
      peer.stakes().stream()
          .filter(stake -> stake.isVote() && stakes.of(stake.attempt()) == null)
          .forEach(failed::add);
    }
  }

  /** A node that has no room to pull ends no round, but still hears its peers. */
  private static Stream<Greeting> lastWords(Peer peer) {
    return Stream.concat(
        Stream.ofNullable(peer.lastRound).map(Round::greeting), Stream.ofNullable(peer.greeting));
  }

  private Stream<Greeting> wordsForThisProcess(Peer peer) {
    return lastWords(peer)
        .filter(word -> !self.register().isOutdated(word))
        .filter(word -> word.knows(self.members().self(), self.register().own()));
  }

  private Stream<Stake> votesOf(Peer peer) {
    return wordsForThisProcess(peer)
        .flatMap(word -> word.stakes().stream())
        .filter(Stake::isVote)
        .distinct();
  }

  private void takeOverVotes() {
    List<Stake> votes = rounds.peers().stream().flatMap(this::votesOf).toList();
    for (Stake vote : votes) {
      if (!vote.equals(stakes.of(vote.attempt()))
          && !failed.has(vote)
          && !runoffs.showFailureOf(vote)
          && votes.stream().filter(vote::equals).count() >= self.witnessesNeeded()) {
        begin(vote);
      }
    }
  }

  private boolean haveAllVoted(Stake vote) {
    List<Greeting> peers =
        rounds.inTouch().filter(peer -> !self.register().isOutdated(peer)).toList();
    Greeting own = self.greeting(List.of());
    return own.incarnations().own() == self.register().own()
        && own.stakes().contains(vote)
        && peers.size() == rounds.peers().size()
        && peers.stream()
            .allMatch(
                peer ->
                    peer.stakes().contains(vote)
                        && peer.knows(own)
                        && peers.stream()
                            .allMatch(other -> other.equals(peer) || peer.knows(other)));
  }

  private boolean hasLapsed(Stake stake) {
    Terms its = termsOf(stake.attempt());
    boolean isUnheard =
        its.isFirstVote() && self.standing() == Standing.READY && !stakes.isTold(stake);
    return (!stake.isVote() || isUnheard) && host.nowMs() - its.sinceMs() >= HOLD_MS;
  }

  private boolean hasFailed(Stake stake) {
    // A round has brought the next epoch, if that is why the peer has no stake.
    return runoffs.showFailureOf(stake)
        || rounds
            .since(termsOf(stake.attempt()).ticket())
            .map(Round::greeting)
            .filter(peer -> peer.standing() == Standing.READY)
            .anyMatch(
                peer -> !peer.stakes().contains(stake) && !peer.stakes().contains(stake.asHold()));
  }

  private Terms termsOf(long attempt) {
    return terms.getOrDefault(attempt, new Terms(Retiring.NO_TOKEN, 0, 0, false));
  }

  private void end(Stake stake) {
    // An earlier process may have voted on what an unconfirmed node merely held.
    if (stake.isVote() || self.standing() == Standing.READY) {
      failed.add(stake);
    }
    terms.remove(stake.attempt());
    stakes.remove(stake);
  }
}
