package fleetwarm.client.admin;

import fleetwarm.client.Quorum;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Ballot;
import fleetwarm.protocol.Request.Members;
import fleetwarm.protocol.Request.Members.Move;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Seating;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * One attempt to choose the next generation's members. It does no I/O and knows no clock. Send
 * {@link #request} to every member and pass on the answers, again and again until the state
 * changes.
 *
 * <p>This is Paxos with the cache as its memory. The attempt saves a ballot that claims its number,
 * and reads all ballots. It then saves one with a proposal, and reads again. It stops at any higher
 * number, and must take over the proposal with the highest number that it has seen. Of two
 * attempts, one therefore sees the other, and no two rosters are chosen for one generation.
 *
 * <p>A proposal that too few nodes have stored may show up at any later time. An attempt {@link
 * #toKeep} the members that has seen none rules that out: it claims the very next number too, which
 * tells later attempts that nothing below it was chosen.
 *
 * <p>Only nodes that have caught up in their generation take ballots. So when the next is chosen, a
 * majority has all that was saved before this one, and nothing more can be saved there.
 */
public final class ChangeAttempt {
  public enum State {
    PENDING,
    /** Another attempt has a higher number. The next must be {@linkplain #numberAbove above} it. */
    OUTBID,
    /** The {@link #roster} that it would have to propose is not viable. It has proposed nothing. */
    HELD_BACK,
    /** A node has gone on to a later {@link #roster}, which need not be the wanted one. */
    OVER,
    /** No change that was begun before this attempt will ever be made. */
    KEPT
  }

  private enum Phase {
    CLAIM(Move.CAST),
    LOOK(Move.COUNT),
    PROPOSE(Move.CAST),
    CHECK(Move.COUNT),
    ENACT(Move.ENACT),
    CLOSE(Move.CAST);

    final Move step;

    Phase(Move step) {
      this.step = step;
    }
  }

  private static final int RANDOM_BITS = 44;

  private final long cluster;
  private final int generation;
  private final long number;
  private final Predicate<Roster> isViable;
  private Roster roster;
  private Phase phase = Phase.CLAIM;
  private State state = State.PENDING;
  private Quorum quorum = new Quorum();
  private long highest;

  /**
   * @param wanted one step from the present members
   * @param isViable whether enough of some members are up for them to serve
   */
  public ChangeAttempt(long cluster, Roster wanted, long number, Predicate<Roster> isViable) {
    this(cluster, wanted.generation() - 1, wanted, number, isViable);
  }

  /** One that wants no change. It still has to finish any that it finds proposed. */
  public static ChangeAttempt toKeep(
      long cluster, Roster present, long number, Predicate<Roster> isViable) {
    return new ChangeAttempt(cluster, present.generation(), present, number, isViable);
  }

  private ChangeAttempt(
      long cluster, int generation, Roster wanted, long number, Predicate<Roster> isViable) {
    this.cluster = cluster;
    this.number = number;
    this.isViable = isViable;
    this.generation = generation;
    roster = wanted;
    highest = number;
  }

  /** A number that no other attempt has. */
  public static long numberAbove(long highest, RandomGenerator random) {
    return ((highest >>> RANDOM_BITS) + 1) << RANDOM_BITS | random.nextLong(1L << RANDOM_BITS);
  }

  /** No two phases have equal requests, so a late answer is not taken for the next. */
  public Members request() {
    if (phase == Phase.CLOSE) {
      return new Members(phase.step, cluster, generation, number + 1, null);
    }
    boolean hasProposal = phase.compareTo(Phase.PROPOSE) >= 0;
    return new Members(phase.step, cluster, generation, number, hasProposal ? roster : null);
  }

  public State state() {
    return state;
  }

  public Roster roster() {
    return roster;
  }

  /** Whether some node may have stored its proposal. */
  public boolean hasProposed() {
    return roster.generation() > generation && phase.compareTo(Phase.PROPOSE) >= 0;
  }

  /** The highest number that it has seen. */
  public long highest() {
    return highest;
  }

  public void answered(Members asked, Answer answer) {
    if (state != State.PENDING || !(answer instanceof Seating told) || told.cluster() != cluster) {
      return;
    }
    if (told.roster().generation() > generation) {
      roster = told.roster();
      state = State.OVER;
    } else if (asked.equals(request()) && phase.step == Move.COUNT) {
      count(told.ballots());
    } else if (asked.equals(request()) && phase.step == Move.CAST && quorum.add(told.receipt())) {
      quorum = new Quorum();
      state = phase == Phase.CLOSE ? State.KEPT : state;
      phase = phase == Phase.CLAIM ? Phase.LOOK : Phase.CHECK;
    }
  }

  private void count(List<Ballot> ballots) {
    long highestProposal = Ballot.lastClosed(ballots);
    for (Ballot ballot : ballots) {
      highest = Math.max(highest, ballot.number());
      Roster proposal = ballot.proposal();
      if (phase == Phase.LOOK && proposal != null && ballot.number() > highestProposal) {
        highestProposal = ballot.number();
        roster = proposal;
      }
    }
    if (highest > number) {
      state = State.OUTBID;
    } else if (phase == Phase.CHECK) {
      phase = Phase.ENACT;
    } else if (roster.generation() == generation) {
      phase = Phase.CLOSE;
    } else if (isViable.test(roster)) {
      phase = Phase.PROPOSE;
    } else {
      state = State.HELD_BACK;
    }
  }
}
