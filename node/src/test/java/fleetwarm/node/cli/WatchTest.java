package fleetwarm.node.cli;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.Address;
import fleetwarm.client.admin.CacheAdmin.Attendees;
import fleetwarm.client.admin.CacheAdmin.NodeAnswer;
import fleetwarm.node.serve.Cohorts;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Presence;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WatchTest {
  private static final Hash BUILD = Hash.of(new byte[] {1});
  private static final Cohorts STORED = new Cohorts(BuildNotes.NONE);
  private static final long STEADY = Presence.MEMORY_MS;

  private final Watch watch = new Watch();
  private long lagMs;

  private static Member member(int index) {
    return new Member(1, 3, index);
  }

  private Survey survey(int answering) {
    List<NodeStatus.Peer> peers =
        List.of(new NodeStatus.Peer("b", true, 0), new NodeStatus.Peer("c", lagMs == 0, lagMs));
    return new Survey(
        IntStream.range(0, answering)
            .mapToObj(i -> new NodeStatus(member(i), true, true, "", 0, 0, peers, List.of(), 0))
            .map(status -> new NodeAnswer(Address.parseOne("127.0.0.1:1"), status, ""))
            .toList());
  }

  private void look(long nowMs, List<Presence.Cohort> cohorts, long... steadyMs) {
    List<Presence> told =
        IntStream.range(0, steadyMs.length)
            .mapToObj(i -> new Presence(member(i), steadyMs[i], cohorts))
            .toList();
    watch.see(survey(steadyMs.length), new Attendees(told, List.of()), nowMs);
  }

  @Test
  void look_allMembersSteady_knowsAllAtOnce() {
    look(0, List.of(), STEADY, STEADY, STEADY);
    assertThat(watch.isComplete()).isTrue();
    assertThat(watch.mayRun(BUILD, STORED)).isEmpty();
  }

  @Test
  void look_nodeCrashesAgainAndAgain_keepsWhatItSawAndCompletes() {
    look(0, List.of(new Presence.Cohort(BUILD, "apps", 0)), STEADY, STEADY, 0);
    look(STEADY - 1, List.of(), STEADY, STEADY);
    assertThat(watch.seenOf(BUILD, STORED)).containsExactly(Cohorts.tagOf("apps"));
    assertThat(watch.isComplete()).isFalse();

    look(STEADY, List.of(), STEADY, STEADY, 0);
    assertThat(watch.isComplete()).isTrue();
    assertThat(watch.mayRun(BUILD, STORED)).isNotEmpty();
  }

  @Test
  void look_onlyAMinorityAnswers_startsOver() {
    look(0, List.of(), STEADY, STEADY);
    look(STEADY, List.of(), STEADY);
    assertThat(watch.isComplete()).isFalse();
    look(STEADY + 1, List.of(), STEADY, STEADY);
    assertThat(watch.isComplete()).isFalse();
  }

  @Test
  void look_memberIsMissing_vouchesForNoEndUntilThatIsLongLost() {
    lagMs = Watch.LOST_MS - 1;
    look(0, List.of(), STEADY, STEADY);
    assertThat(watch.knowsWhatHasEnded()).isFalse();
    lagMs++;
    look(1, List.of(), STEADY, STEADY);
    assertThat(watch.knowsWhatHasEnded()).isTrue();
  }

  @Test
  void look_restartedNodeHasNeverHeardTheLostOne_goesByTheOther() {
    lagMs = Watch.LOST_MS;
    NodeAnswer old = survey(2).answers().get(0);
    lagMs = -1;
    NodeAnswer restarted = survey(2).answers().get(1);
    List<Presence> told =
        IntStream.range(0, 2).mapToObj(i -> new Presence(member(i), STEADY, List.of())).toList();
    watch.see(new Survey(List.of(old, restarted)), new Attendees(told, List.of()), 0);
    assertThat(watch.knowsWhatHasEnded()).isTrue();
  }

  @Test
  void look_nodesOfAnEarlierRelease_areWatchedByTheTool() {
    List<Census.Group> groups = List.of(new Census.Group(BUILD, "", 1));
    for (long nowMs : new long[] {0, STEADY}) {
      List<Census> told =
          IntStream.range(0, 3).mapToObj(i -> new Census(member(i), groups)).toList();
      watch.see(survey(3), new Attendees(List.of(), told), nowMs);
      assertThat(watch.seenOf(BUILD, STORED)).isEqualTo(STORED.tags());
      assertThat(watch.knowsWhatHasEnded()).isEqualTo(nowMs > 0);
    }
  }
}
