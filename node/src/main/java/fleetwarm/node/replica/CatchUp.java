package fleetwarm.node.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Takes a node from its start to ready. Any disk may be an old one that looks whole, so a node is
 * <em>confirmed</em> only once it has pulled all that it could have lost. Short of that, a majority
 * on disks that look whole serves unconfirmed, as after a power cut that a minority did not
 * survive.
 *
 * <p>A round counts only if the peer knew this node's incarnation by then. Whatever that peer
 * acknowledges later shows the earlier incarnations' receipts to be out of date, so no publish can
 * be saved behind this node's back on a copy that it has lost.
 */
final class CatchUp {
  /** How long a majority waits for more members, before it serves unconfirmed. */
  private static final long GRACE_MS = 1_000;

  /** How much longer it waits for a member that answers, but whose log is slow to come. */
  private static final long SLOW_GRACE_MS = 2_000;

  private final Self self;
  private final Rounds rounds;
  private final Host host;
  private final Formation formation;
  private final boolean acceptLoss;
  private List<Long> lastRollCall = List.of();
  private long rollCallTicket;
  private boolean isMajorityLost;
  private boolean hasAcceptedLoss;
  private long graceEndMs = Long.MAX_VALUE;

  CatchUp(Self self, Rounds rounds, Host host, boolean acceptLoss) {
    this.self = self;
    this.rounds = rounds;
    this.host = host;
    this.acceptLoss = acceptLoss;
    formation = new Formation(self, rounds.peers(), host, acceptLoss);
  }

  void advance() {
    if (!self.isSettled() || self.standing() == Standing.READY || self.members().isGuest()) {
      return;
    }
    if (!self.identity().isFormed()) {
      formation.advance();
    } else if (witnesses(round -> round.standing() == Standing.READY) >= self.witnessesNeeded()
        || hasHeardAllAtOnce()) {
      self.confirm();
    } else if (self.mayServeUnconfirmed() && hasHeardAllInTouch()) {
      self.serveUnconfirmed();
    }
  }

  /** Whether it has lost data, and only accepting that can get it on. */
  boolean needsOperator() {
    return formation.needsOperator() || (isMajorityLost && self.standing().hasLostData());
  }

  /** Whether this process was confirmed though most members had lost their data. */
  boolean hasAcceptedLoss() {
    return hasAcceptedLoss;
  }

  private long witnesses(Predicate<Round> counts) {
    return rounds.since(0).filter(this::knewThisIncarnation).filter(counts).count();
  }

  private boolean knewThisIncarnation(Round round) {
    return round.greeting().incarnations().of(self.members().self()) == self.register().own();
  }

  /**
   * At any one instant a majority has its data, so some member has each saved entry. But one pass
   * over the members could meet each holder just while it was wiped. Two passes that find the same
   * processes have such an instant between them.
   */
  private boolean hasHeardAllAtOnce() {
    List<Round> heard =
        rounds
            .since(rollCallTicket)
            .filter(round -> round.standing() == Standing.FORMING || knewThisIncarnation(round))
            .toList();
    long lost =
        heard.stream().filter(round -> round.standing().hasLostData()).count()
            + (self.standing().hasLostData() ? 1 : 0);
    boolean heardAll = heard.size() == rounds.peers().size();
    isMajorityLost = heardAll && lost >= self.members().fewestCopies() && !acceptLoss;
    if (!heardAll || isMajorityLost) {
      return false;
    }
    List<Long> rollCall = new ArrayList<>(List.of(self.members().digest(), self.register().own()));
    heard.forEach(round -> rollCall.add(round.greeting().incarnations().own()));
    if (rollCall.equals(lastRollCall)) {
      hasAcceptedLoss |= lost >= self.members().fewestCopies();
      return true;
    }
    lastRollCall = rollCall;
    rollCallTicket = rounds.drawTicket();
    return false;
  }

  private boolean hasHeardAllInTouch() {
    if (witnesses(round -> round.standing().looksWhole()) + 1 < self.members().majority()) {
      return false;
    }
    graceEndMs = Math.min(graceEndMs, host.nowMs() + GRACE_MS);
    boolean isReading =
        rounds.peers().stream().anyMatch(peer -> peer.isInTouch() && peer.lastRound == null);
    return host.nowMs() >= graceEndMs + (isReading ? SLOW_GRACE_MS : 0);
  }
}
