package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.client.PublishAttempt.State;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.Receipt;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PublishAttemptTest {
  private static final long EPOCH = 4;

  private final Chunk code = Chunk.of(new byte[] {1});
  private final Entry entry =
      Entry.of(new Label(Fixture.BUILD, "f", "", 1, 1), code.hash(), List.of());
  private final PublishAttempt attempt =
      new PublishAttempt(List.of(entry), Map.of(code.hash(), code), 3, EPOCH);

  @Test
  void state_majorityInTheNamedEpoch_isSaved() {
    attempt.answered(2, ack(2, EPOCH + 1));
    attempt.answered(0, ack(0, EPOCH));
    assertThat(attempt.state()).isEqualTo(State.PENDING);
    attempt.answered(1, ack(1, EPOCH));

    assertThat(attempt.state()).isEqualTo(State.SAVED);
    assertThat(attempt.request().epoch()).isEqualTo(EPOCH);
    assertThat(attempt.epoch()).isEqualTo(EPOCH);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, EPOCH + 1})
  void state_majorityInAnotherEpoch_savesNothingAndMovesThere(long other) {
    attempt.answered(0, ack(0, other));
    attempt.answered(1, ack(1, other));

    assertThat(attempt.state()).isEqualTo(State.OTHER_EPOCH);
    assertThat(attempt.epoch()).isEqualTo(other);
  }

  @Test
  void state_memberReplacedSinceItAcknowledged_needsAnother() {
    attempt.answered(0, ack(0, EPOCH, 1L, 1L, 1L));
    attempt.answered(1, ack(1, EPOCH, 2L, 1L, 1L));
    assertThat(attempt.state()).isEqualTo(State.PENDING);
    attempt.answered(2, ack(2, EPOCH, 1L, 1L, 1L));

    assertThat(attempt.state()).isEqualTo(State.SAVED);
  }

  @Test
  void state_replacedTwinAcknowledgesLast_isNotCounted() {
    attempt.answered(1, ack(1, EPOCH, 2L, 1L, 1L));
    attempt.answered(0, ack(0, EPOCH, 1L, 1L, 1L));

    assertThat(attempt.state()).isEqualTo(State.PENDING);
  }

  @Test
  void state_acknowledgementsOfOtherEpochsOrClusters_doNotAddUp() {
    attempt.answered(0, ack(0, EPOCH));
    attempt.answered(1, ack(1, EPOCH + 1));
    attempt.answered(2, ack(new Member(8, 3, 2), EPOCH));

    assertThat(attempt.state()).isEqualTo(State.FAILED);
    assertThat(attempt.epoch()).isEqualTo(EPOCH + 1);
  }

  @Test
  void state_majorityOfAddressesButNotOfMembers_fails() {
    for (int index = 0; index < 3; index++) {
      attempt.answered(index, ack(new Member(7, 7, index), EPOCH));
    }
    assertThat(attempt.state()).isEqualTo(State.FAILED);
  }

  @Test
  void state_majorityOnlyWithAnUnconfirmedNode_isNotSaved() {
    attempt.answered(0, ack(0, EPOCH));
    Receipt unconfirmed = new Receipt(new Member(7, 3, 1), EPOCH, List.of(), false);
    attempt.answered(1, new Answer.Published(unconfirmed, List.of()));
    assertThat(attempt.state()).isEqualTo(State.PENDING);

    attempt.answered(2, ack(2, EPOCH));
    assertThat(attempt.state()).isEqualTo(State.SAVED);
  }

  @Test
  void answered_nodeThatKeepsMissingChunks_isGivenUp() {
    Receipt receipt = new Receipt(new Member(7, 1, 0), EPOCH, List.of(), true);
    Answer missing = new Answer.Published(receipt, List.of(code.hash()));

    assertThat(attempt.answered(0, missing)).isNotNull();
    assertThat(attempt.answered(0, missing)).isNull();
    assertThat(attempt.state()).isEqualTo(State.PENDING);
  }

  /** Another cohort's seeder has saved most of a seeder's parts, but seldom all of a parcel's. */
  @ParameterizedTest
  @ValueSource(ints = {10, 1_000})
  void hadPartsOfTheirOwn_oneOfTwoEntriesLacksItsPart_holdsIfThatIsSmallerThanTheCode(int bytes) {
    Chunk large = Chunk.of(new byte[100]);
    Chunk part = Chunk.of(new byte[bytes]);
    Entry other = Entry.of(entry.label(), large.hash(), List.of(part.hash()));
    Map<Hash, Chunk> chunks = Map.of(code.hash(), code, large.hash(), large, part.hash(), part);
    PublishAttempt both = new PublishAttempt(List.of(entry, other), chunks, 1, EPOCH);
    Receipt receipt = new Receipt(new Member(7, 1, 0), EPOCH, List.of(), true);

    assertThat(both.answered(0, new Answer.Published(receipt, List.of(part.hash())))).isNotNull();
    assertThat(both.hadPartsOfTheirOwn()).isEqualTo(bytes < 100);
  }

  private static Answer ack(int index, long epoch, Long... incarnations) {
    return ack(new Member(7, 3, index), epoch, incarnations);
  }

  private static Answer ack(Member member, long epoch, Long... incarnations) {
    return new Answer.Published(new Receipt(member, epoch, List.of(incarnations), true), List.of());
  }
}
