package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.PublishAttempt.State;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Member;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PublishAttemptTest {
  private static final long END_NS = Limits.ATTEMPT_MS * 1_000_000L;

  private final Chunk code = Chunk.of(new byte[] {1});
  private final Entry entry =
      Entry.of(new Label(Fixture.BUILD, "f", "", 1, 1), code.hash(), List.of());
  private final PublishAttempt attempt =
      new PublishAttempt(List.of(entry), Map.of(code.hash(), code), 3, 0);

  @Test
  void state_majorityInTime_isSaved() {
    attempt.answered(0, ack(7, 3, 0, 4), 1);
    assertThat(attempt.state(1)).isEqualTo(State.PENDING);
    attempt.answered(1, ack(7, 3, 1, 4), END_NS - 1);

    assertThat(attempt.state(END_NS + 1)).isEqualTo(State.SAVED);
    assertThat(attempt.epoch()).isEqualTo(4);
  }

  @Test
  void state_secondAcknowledgementAfterTheBound_fails() {
    attempt.answered(0, ack(7, 3, 0, 0), 1);
    attempt.answered(1, ack(7, 3, 1, 0), END_NS);

    assertThat(attempt.state(END_NS)).isEqualTo(State.FAILED);
  }

  @Test
  void state_acknowledgementsOfOtherEpochsOrClusters_doNotAddUp() {
    attempt.answered(0, ack(7, 3, 0, 0), 1);
    attempt.answered(1, ack(7, 3, 1, 1), 1);
    attempt.answered(2, ack(8, 3, 2, 0), 1);

    assertThat(attempt.state(1)).isEqualTo(State.FAILED);
  }

  @Test
  void state_majorityOfAddressesButNotOfMembers_fails() {
    for (int index = 0; index < 3; index++) {
      attempt.answered(index, ack(7, 7, index, 0), 1);
    }
    assertThat(attempt.state(1)).isEqualTo(State.FAILED);
  }

  @Test
  void answered_nodeThatKeepsMissingChunks_isGivenUp() {
    Answer missing = new Answer.Published(new Member(7, 1, 0), 0, List.of(code.hash()));

    assertThat(attempt.answered(0, missing, 1)).isNotNull();
    assertThat(attempt.answered(0, missing, 1)).isNotNull();
    assertThat(attempt.answered(0, missing, 1)).isNull();
    assertThat(attempt.state(1)).isEqualTo(State.PENDING);
  }

  private static Answer ack(long cluster, int size, int index, long epoch) {
    return new Answer.Published(new Member(cluster, size, index), epoch, List.of());
  }
}
