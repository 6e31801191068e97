package fleetwarm.sharing;

import static fleetwarm.sharing.Bench.MS;
import static fleetwarm.sharing.Bench.entry;
import static fleetwarm.sharing.Grade.FULL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpoolTest {
  private final Bench bench = new Bench(0.5, 1 << 20).boot(1);
  private final Sharing<Flags> sharing = bench.sharing;

  @Test
  void publish_keepsACopyOfCodeAndClaims() {
    Flags.Code code = Flags.Code.of(new byte[] {5, 6}, 7, 8);

    sharing.publish(sharing.number("a"), code, FULL + 1, 99, bench.nowNs);
    code.encode()[0] = 0;

    Draft draft = bench.outbox.get(0).draft;
    assertThat(draft.routine()).isEqualTo("a");
    assertThat(draft.hotness()).isEqualTo(99);
    assertThat(draft.payload()).containsExactly(FULL + 1, 5, 6);
    assertThat(draft.parts()).usingRecursiveComparison().isEqualTo(code.claims().parts());
  }

  @Test
  void publish_ofAHigherGrade_withdrawsNothingAndIsAwaited() {
    publish("a", FULL, 1);
    publish("a", sharing.bestGrade(0) + 1, 1);
    bench.deliver(entry("a", 1, FULL + 1));
    assertThat(bench.outbox).hasSize(2).allMatch(HeldParcel::isPending);

    bench.outbox.get(0).saved = true;
    assertThat(sharing.isSaved(0)).isFalse();
    bench.outbox.get(1).saved = true;
    assertThat(sharing.isSaved(0)).isTrue();
    assertThat(sharing.isSaved(sharing.number("b"))).isFalse();
  }

  @Test
  void publishes_inATrickle_goInFewBatchesAndSoon() {
    for (int i = 0; i < 100; i++) {
      bench.nowNs += 10 * MS;
      publish("r" + i, FULL, 1);
      assertThat(bench.outbox.get(i).notBeforeNs - bench.nowNs).isBetween(0L, 250 * MS);
    }

    assertThat(bench.outbox.stream().map(parcel -> parcel.notBeforeNs).distinct()).hasSize(5);
  }

  @Test
  void publishes_aheadOfTheCache_waitOutsideTheTransportAndAllArriveInOrder() {
    IntStream.range(0, 5_000).forEach(i -> publish("r" + i, FULL, 10));
    assertThat(bench.outbox).hasSize(1_024);
    assertThat(bench.count("publishes_spooled")).isEqualTo(5_000 - 1_024);

    for (int round = 0; round < 5; round++) {
      bench.outbox.forEach(parcel -> parcel.saved = true);
      bench.tick();
    }

    assertThat(bench.outbox.stream().map(parcel -> parcel.draft.routine()))
        .containsExactlyElementsOf(IntStream.range(0, 5_000).mapToObj(i -> "r" + i).toList());
    assertThat(IntStream.range(0, 5_000)).allMatch(sharing::isSaved);
  }

  @Test
  void close_handsOverAllThatWaits() {
    IntStream.range(0, 2_000).forEach(i -> publish("r" + i, FULL, 10));

    sharing.close();

    assertThat(bench.outbox).hasSize(2_000);
  }

  @Test
  void save_afterPublishesWereDroppedOrRefused_saysSo() throws InterruptedException {
    for (int i = 0; i < 25; i++) {
      assertThat(sharing.hasRoomToPublish()).isEqualTo(i < 11);
      publish("r" + i, FULL, 100_000);
    }
    bench.outbox.get(0).withdraw();
    bench.outbox.stream().skip(1).forEach(parcel -> parcel.saved = true);

    assertThat(sharing.save(0))
        .isEqualTo(
            "4 publishes were dropped because the cache was too far behind;"
                + " 1 publishes were refused");
    assertThat(sharing.hasRoomToPublish()).isTrue();
    assertThat(sharing.isSaved(0)).isFalse();
    assertThat(sharing.isSaved(24)).isFalse();
  }

  private void publish(String routine, int grade, int bytes) {
    sharing.publish(sharing.number(routine), Flags.Code.of(new byte[bytes]), grade, 1, bench.nowNs);
  }
}
