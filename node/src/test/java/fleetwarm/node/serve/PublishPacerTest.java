package fleetwarm.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.node.replica.FeedLag;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PublishPacerTest {
  private static final int PARCEL_BYTES = 1 << 20;

  private long nowMs;
  private long uploadMs;
  private long storedBytes;
  private final FeedLag lag = new FeedLag(() -> nowMs);
  private final PublishPacer pacer = new PublishPacer(lag, () -> nowMs);
  private final List<String> admitted = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();

  @BeforeEach
  void startEmpty() {
    pacer.noteStore(0, 0);
  }

  @Test
  void submit_afterPullsHaveTakenTheCredit_waits() {
    submit("first", PARCEL_BYTES);
    storedBytes += 100L * PARCEL_BYTES;
    pacer.noteStore(storedBytes, 0);
    submit("second", PARCEL_BYTES);
    assertThat(admitted).containsExactly("first");

    for (int i = 0; i < 11; i++) {
      beat();
    }
    assertThat(admitted).containsExactly("first", "second");
  }

  @Test
  void submit_lonePublisherWhileNoFeedIsLate_neverWaits() {
    for (int i = 1; i <= 100; i++) {
      submit("parcel", PARCEL_BYTES);
      assertThat(admitted).hasSize(i);
      pacer.answered();
    }
  }

  @Test
  void submit_lonePublisher_waitsOnlyUntilFeedsArePromptAgain() {
    submit("first", 8 * PARCEL_BYTES);
    pacer.answered();
    lag.noteWait(nowMs - 1_000);
    submit("second", PARCEL_BYTES);
    beat();
    assertThat(admitted).containsExactly("first");

    beat();
    beat();
    assertThat(admitted).containsExactly("first", "second");
  }

  @Test
  void submit_smallPublishBehindLargeOnes_passesThem() {
    submitParcels(20);
    admitted.clear();
    submit("small", 100);

    assertThat(admitted).containsExactly("small");
  }

  @Test
  void submit_aQuietSeederBesideBusyOnes_isNeverRefusedAndStarvesNone() {
    for (int round = 0; round < 20; round++) {
      submitParcels(30);
      submit("quiet", 50 << 10);
      for (int i = 0; i < 10; i++) {
        lag.noteWait(nowMs - 1_000);
        beat();
      }
    }

    assertThat(refused).doesNotContain("quiet");
    assertThat(admitted).filteredOn("parcel"::equals).hasSizeGreaterThan(30);
  }

  @Test
  void submit_crowdOnThinLinks_refusesNone() {
    uploadMs = 7_000;
    submitParcels(40);

    assertThat(admitted).hasSize(40);
  }

  @Test
  void submit_moreThanFitsInASecond_answersEveryOne() {
    submitParcels(60);
    assertThat(refused).as("those that would take the polls' memory").isNotEmpty();
    for (int i = 0; i < 10; i++) {
      beat();
    }

    assertThat(admitted.size() + refused.size()).isEqualTo(60);
    assertThat(admitted).hasSizeBetween(5, 8);
  }

  @Test
  void beat_publishesWaitThoughNoFeedIsLate_isNotCalmUntilTheirSendersAreBack() {
    submitParcels(20);
    while (admitted.size() + refused.size() < 20) {
      beat();
    }
    assertThat(lag.isCalm()).isFalse();

    nowMs += 2_000;
    assertThat(lag.isCalm()).isTrue();
  }

  @Test
  void beat_feedsAreLateAndThenPrompt_fallsToTheFloorAndComesBack() {
    for (int i = 0; i < 100; i++) {
      lag.noteWait(nowMs - 1_000);
      beat();
    }
    assertThat(pacer.bytesPerSecond()).isEqualTo(PublishPacer.LEAST_BYTES_PER_S);

    for (int i = 0; i < 60; i++) {
      beat();
    }
    assertThat(pacer.bytesPerSecond()).isEqualTo(PublishPacer.USUAL_BYTES_PER_S);
  }

  @Test
  void beat_demandStaysHighAndNoFeedIsLate_raisesTheRate() {
    for (int i = 0; i < 80; i++) {
      submitParcels(10);
      beat();
    }

    assertThat(pacer.bytesPerSecond()).isGreaterThan(8 * PublishPacer.USUAL_BYTES_PER_S);
  }

  private void submitParcels(int count) {
    for (int i = 0; i < count; i++) {
      submit("parcel", PARCEL_BYTES);
    }
  }

  private void submit(String name, long bytes) {
    Runnable store =
        () -> {
          admitted.add(name);
          storedBytes += bytes;
          pacer.noteStore(storedBytes, bytes);
        };
    pacer.submit(bytes, uploadMs, store, () -> refused.add(name));
  }

  private void beat() {
    nowMs += Service.BEAT_MS;
    pacer.beat();
  }
}
