package fleetwarm.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.admin.ChangeAttempt.State;
import fleetwarm.protocol.Ballot;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.Receipt;
import fleetwarm.protocol.Request.Members;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Seating;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeAttemptTest {
  private static final long CLUSTER = 7;
  private static final Roster FIVE = Roster.ofFounders(List.of("a", "b", "c", "d", "e"));
  private static final Ballot INTERRUPTED = new Ballot(100, FIVE.without("d"));

  private final List<Ballot> ballots = new ArrayList<>();
  private Roster roster = FIVE;

  @Test
  void toKeep_proposalIsSaved_finishesIt() {
    ballots.add(INTERRUPTED);

    assertThat(run(ChangeAttempt.toKeep(CLUSTER, FIVE, 200, any -> true))).isEqualTo(State.OVER);
    assertThat(roster).isEqualTo(FIVE.without("d"));
  }

  @Test
  void toKeep_proposalShowsUpAfterwards_noLaterChangeMakesIt() {
    assertThat(run(ChangeAttempt.toKeep(CLUSTER, FIVE, 200, any -> true))).isEqualTo(State.KEPT);
    ballots.add(INTERRUPTED);

    run(new ChangeAttempt(CLUSTER, FIVE.without("e"), 300, any -> true));
    assertThat(roster).isEqualTo(FIVE.without("e"));
  }

  @Test
  void change_proposalIsLaterThanAKeeping_takesItOver() {
    run(ChangeAttempt.toKeep(CLUSTER, FIVE, 50, any -> true));
    ballots.add(INTERRUPTED);

    run(new ChangeAttempt(CLUSTER, FIVE.without("e"), 300, any -> true));
    assertThat(roster).isEqualTo(FIVE.without("d"));
  }

  private State run(ChangeAttempt attempt) {
    while (attempt.state() == State.PENDING) {
      Members request = attempt.request();
      if (request.step() == Members.Move.CAST) {
        ballots.add(new Ballot(request.number(), request.roster()));
      } else if (request.step() == Members.Move.ENACT) {
        roster = request.roster();
      }
      for (Roster.Seat seat : FIVE.seats()) {
        Receipt receipt = new Receipt(new Member(CLUSTER, 5, seat.index()), 0, List.of(), true);
        attempt.answered(
            request, new Seating(CLUSTER, roster, seat.name(), 1, receipt, true, ballots));
      }
    }
    return attempt.state();
  }
}
