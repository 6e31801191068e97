package fleetwarm.sharing;

import static fleetwarm.claims.Verdict.BROKEN;
import static fleetwarm.claims.Verdict.HOLDS;
import static fleetwarm.claims.Verdict.NOT_YET;
import static fleetwarm.sharing.Bench.MS;
import static fleetwarm.sharing.Bench.entry;
import static fleetwarm.sharing.Grade.EARLY;
import static fleetwarm.sharing.Grade.FULL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class DraftsTest {
  private final Bench bench = new Bench(0.5);
  private final Bench.Routine routine = bench.want("a");

  @Test
  void draft_ofALoneInstance_waitsOnlyForThePack() {
    HeldParcel parcel = routine.compile();
    assertThat(msUntil(parcel)).isBetween(1L, 5_000L);

    bench.boot(1);

    assertThat(msUntil(parcel)).isNotPositive();
    assertThat(routine.slot.isSaved()).isFalse();
    parcel.saved = true;
    assertThat(routine.slot.isSaved()).isTrue();
  }

  @Test
  void draft_inACrowd_waitsForItsTurnAndLessOnceTheCrowdHasGone() {
    bench.boot(800);
    HeldParcel parcel = routine.compile();
    assertThat(msUntil(parcel)).isBetween(5_000L, 20_000L);

    bench.hear(1);

    assertThat(msUntil(parcel)).isNotPositive();
  }

  @Test
  void draft_whileTheCacheIsAway_isHeldAndThenTakesTurnsAfresh() {
    bench.boot(800);
    HeldParcel parcel = routine.compile();
    long waitMs = msUntil(parcel);

    bench.hear(0);
    bench.nowNs += 60_000 * MS;
    assertThat(msUntil(parcel)).isPositive();

    bench.hear(800);
    assertThat(msUntil(parcel)).isEqualTo(waitMs);
  }

  @Test
  void draft_whileABusyFeedIsLate_comesNoCloserToItsTurn() {
    bench.boot(800);
    HeldParcel parcel = routine.compile();
    long waitMs = msUntil(parcel);

    bench.nowNs += 3_000 * MS;
    bench.tick();
    assertThat(msUntil(parcel)).isEqualTo(waitMs);

    bench.hear(800).hear(800).hear(800);
    bench.nowNs += 3_000 * MS;
    bench.tick();
    assertThat(msUntil(parcel)).as("an idle feed is not late").isEqualTo(waitMs - 3_000);
  }

  @Test
  void draft_isWithdrawnOnlyForCodeThatHoldsAndIsAsGood() {
    bench.world.set(7, BROKEN);
    bench.world.set(8, NOT_YET);
    HeldParcel parcel = routine.compile();

    bench.deliver(entry("a", 1, EARLY), entry("a", 2, FULL, 7), entry("a", 3, FULL, 8));
    assertThat(parcel.withdrawn).isFalse();

    bench.deliver(entry("a", 4, FULL));
    assertThat(parcel.withdrawn).isTrue();
    assertThat(routine.runs).isEqualTo("local");
    assertThat(routine.slot.isSaved()).isTrue();
  }

  @Test
  void draft_isWithdrawnWhenAWaitingEntryComesTrue() {
    bench.world.set(8, NOT_YET);
    bench.deliver(entry("a", 1, FULL, 8));
    HeldParcel parcel = routine.compile();

    bench.world.set(8, HOLDS);

    assertThat(parcel.withdrawn).isTrue();
  }

  @Test
  void code_thatTheCacheSuppliedDuringTheCompile_makesNoDraft() {
    bench.deliver(entry("a", 1, FULL));

    assertThat(routine.compile()).isNull();
    assertThat(routine.runs).isEqualTo("1");
  }

  @Test
  void save_entriesStandInForDrafts_hasTheTransportMakeSureOfThem() throws InterruptedException {
    routine.compile();
    bench.want("installed");
    bench.deliver(entry("a", 1, FULL), entry("installed", 2, FULL), entry("unwanted", 3, FULL));

    bench.sharing.save(0);

    assertThat(bench.reliedOn).isEqualTo(Map.of("a", 1L, "installed", 2L));
  }

  @Test
  void code_thatIsDiscarded_isNotPublished() {
    HeldParcel broken = routine.compile(7);
    bench.world.set(7, BROKEN);
    assertThat(broken.withdrawn).isTrue();

    HeldParcel exiting = routine.compile();
    routine.slot.lose(Slot.Loss.WRONG_GUESS);
    assertThat(exiting.withdrawn).isTrue();

    assertThat(routine.compile(7)).as("code that the gate never let in").isNull();
  }

  @Test
  void seeder_publishesAtOnceAndInstallsNothing() {
    Slot<Flags> slot = bench.boot(3).sharing.want("b", null);
    Turn turn = slot.turnToSeed(bench.nowNs);
    assertThat(slot.isSupplied()).isFalse();

    slot.publish(Flags.Code.of(new byte[1], 7), turn, 1, bench.nowNs);
    bench.deliver(entry("b", 1, FULL));

    assertThat(msUntil(bench.outbox.get(0))).isNotPositive();
    assertThat(slot.isSupplied()).isTrue();
    assertThat(slot.fill()).isFalse();
  }

  private long msUntil(HeldParcel parcel) {
    return (parcel.notBeforeNs - bench.nowNs) / MS;
  }
}
