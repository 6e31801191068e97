package fleetwarm.sharing;

import static fleetwarm.claims.Verdict.BROKEN;
import static fleetwarm.claims.Verdict.HOLDS;
import static fleetwarm.claims.Verdict.NOT_YET;
import static fleetwarm.sharing.Bench.entry;
import static fleetwarm.sharing.Grade.FULL;
import static fleetwarm.sharing.Installer.Outcome.LATER;
import static fleetwarm.sharing.Installer.Outcome.RESTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.claims.Ledger;
import fleetwarm.sharing.Slot.Loss;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

/** A routine's way between unwanted, wanted and at rest. */
class RestTest {
  private final Bench bench = Bench.lasting().boot(1);
  private final Sharing<Flags> sharing = bench.sharing;

  @Test
  void numbers_areDenseAndGiveBackEveryName() {
    bench.deliver(entry("a", 1, FULL), entry("größe", 2, FULL), entry("a", 3, FULL));
    String[] names = {"a", "größe", "", "x?", "x\ud800", "x\ud801"};

    for (int number = 0; number < names.length; number++) {
      assertThat(sharing.number(names[number])).isEqualTo(number);
      assertThat(sharing.routine(number)).isEqualTo(names[number]);
    }
    for (int i = 0; i < 5_000; i++) {
      assertThat(sharing.number("r" + i)).isEqualTo(names.length + i);
    }
    assertThat(sharing.find("r77")).isEqualTo(names.length + 77);
    assertThat(sharing.find("absent")).isEqualTo(-1);
  }

  @Test
  void rest_letsGoOfTheSlotAndTheInstaller() {
    bench.deliver(entry("a", 1, FULL, 7));
    WeakReference<Object> installer = new WeakReference<>(bench.want("a", RESTING));

    System.gc();

    assertThat(installer.get()).isNull();
    assertThat(sharing.isResting(0)).isTrue();
    assertThat(sharing.isSaved(0)).isTrue();
    assertThat(sharing.unwanted()).isEmpty();
  }

  @Test
  void rest_ofCodeWhoseClaimsCanBreak_isRefused() {
    Bench watching = new Bench(0.5);
    watching.deliver(entry("a", 1, FULL, 7));
    Bench.Routine routine = watching.want("a", RESTING);
    assertThat(routine.slot.rest()).isFalse();

    watching.world.set(7, BROKEN);

    assertThat(routine.runs).isEqualTo("none");
  }

  @Test
  void slot_onceItsRoutineRests_doesNothing() {
    bench.deliver(entry("a", 1, FULL));
    Bench.Routine routine = bench.want("a", RESTING);

    routine.slot.lose(Loss.FOR_GOOD);

    assertThat(routine.discards).isZero();
    assertThat(routine.slot.fill()).isTrue();
    assertThatThrownBy(routine::compile).hasMessageContaining("no longer wanted");
  }

  @Test
  void want_ofARestingRoutine_hasItsCodeAndRemembersItsBans() {
    bench.deliver(entry("a", 1, FULL + 1), entry("a", 2, FULL));
    bench.want("a", RESTING);

    Bench.Routine second = bench.want("a", RESTING);
    assertThat(second.slot.installed().grade()).isEqualTo(FULL + 1);
    second.slot.lose(Loss.WRONG_GUESS);
    bench.work();
    assertThat(second.runs).isEqualTo("2");

    bench.deliver(entry("a", 1, FULL + 1), entry("a", 2, FULL));
    assertThat(bench.arrivedAtRest).isEmpty();
  }

  @Test
  void variant_thatArrivesAtRest_isAnnouncedAndCanTakeOver() {
    bench.deliver(entry("a", 1, FULL));
    bench.want("a", RESTING);

    bench.deliver(entry("a", 2, FULL + 1));
    assertThat(bench.arrivedAtRest).containsExactly("a 2");

    Bench.Routine routine = bench.want("a", RESTING);
    assertThat(routine.slot.hasBetter()).isTrue();
    routine.slot.lose(Loss.MAY_RETURN);
    bench.work();
    assertThat(routine.runs).isEqualTo("2");
  }

  @Test
  void bestVariant_thatWaits_givesWayAndIsTakenWhenTheLowerIsLost() {
    bench.world.set(7, NOT_YET);
    bench.deliver(entry("a", 1, FULL), entry("a", 2, FULL + 1, 7));
    assertThat(bench.want("a", RESTING).runs).isEqualTo("1");
    bench.world.set(7, HOLDS);

    Bench.Routine routine = bench.want("a", RESTING);
    routine.slot.lose(Loss.WRONG_GUESS);
    bench.work();

    assertThat(routine.runs).isEqualTo("2");
  }

  @Test
  void dropInstalled_keepsWhatIsNotInUseYet() {
    bench.deliver(entry("resting", 1, FULL), entry("idle", 2, FULL));
    long each = bench.count("entries_held_bytes") / 2;
    bench.want("resting", RESTING);

    sharing.dropInstalled();

    assertThat(bench.count("entries_held_bytes")).isBetween(each - 4, each + 4);
    assertThat(bench.want("idle").runs).isEqualTo("2");
    assertThat(bench.asked).doesNotContain("resting");
  }

  @Test
  void shrink_keepsOnlyWhatAWantedRoutineWaitsFor_andTheRestCanBeFetched() {
    bench.world.set(7, NOT_YET);
    bench.deliver(entry("resting", 1, FULL), entry("idle", 2, FULL), entry("waits", 3, FULL, 7));
    long each = bench.count("entries_held_bytes") / 3;
    bench.want("resting", RESTING);
    Bench.Routine waits = bench.want("waits", RESTING);

    sharing.shrink();

    assertThat(bench.count("entries_held_bytes")).isBetween(each, each + 4);
    assertThat(sharing.hasEntries(sharing.find("idle"))).isTrue();
    bench.world.set(7, HOLDS);
    bench.want("idle");
    assertThat(waits.runs).isEqualTo("3");
    Bench.Routine displaced = bench.want("resting", RESTING);
    assertThat(bench.asked).containsExactly("idle");
    displaced.slot.lose(Loss.MAY_RETURN);
    assertThat(bench.asked).containsExactly("idle", "resting");
    bench.deliver(entry("resting", 1, FULL));
    assertThat(displaced.runs).isEqualTo("1");
  }

  @Test
  void unwant_endsARestAndDiscardsOnlyUnderASlot() {
    bench.deliver(entry("a", 1, FULL));
    Bench.Routine first = bench.want("a", RESTING);
    sharing.unwant(0);
    assertThat(first.discards).isZero();

    Bench.Routine second = bench.want("a");
    assertThat(second.runs).isEqualTo("1");
    sharing.unwant(0);

    assertThat(second.discards).isOne();
    assertThat(sharing.slot(0)).isNull();
  }

  @Test
  void restart_forgetsVerdictsAndBansForClaims_butNoOtherBanAndNoRest() {
    bench.world.set(7, BROKEN);
    bench.world.set(8, NOT_YET);
    bench.deliver(entry("resting", 1, FULL), entry("false", 2, FULL, 7));
    bench.deliver(entry("waits", 3, FULL, 8), entry("refused", 4, FULL));
    bench.want("resting", RESTING);
    bench.want("false");
    Bench.Routine before = bench.want("waits");
    bench.want("refused", Installer.Outcome.REFUSED);

    Flags fresh = new Flags();
    sharing.restart(Ledger.ofLastingClaims(fresh, fresh));

    assertThat(bench.count("waiting")).isZero();
    assertThat(sharing.isResting(sharing.find("resting"))).isTrue();
    assertThat(sharing.hasEntries(sharing.find("refused"))).isFalse();
    assertThat(bench.want("waits").runs).isEqualTo("3");
    Bench.Routine again = bench.want("false");
    assertThat(bench.asked).containsExactly("false");
    bench.deliver(entry("false", 2, FULL, 7));
    assertThat(again.runs).isEqualTo("2");
    bench.world.set(8, HOLDS);
    bench.work();
    assertThat(before.runs).isEqualTo("none");
  }

  @Test
  void retry_offersWhatWasPutOffWithoutACheck() {
    bench.deliver(entry("a", 1, FULL, 7));
    Bench.Routine routine = bench.want("a", LATER);
    sharing.retry();
    bench.work();
    assertThat(routine.slot.isWaiting()).isTrue();
    assertThat(bench.want("none").slot.isWaiting()).isFalse();

    routine.usual = RESTING;
    sharing.retry();
    bench.work();

    assertThat(routine.runs).isEqualTo("1");
    assertThat(bench.count("claims_distinct")).isOne();
    assertThat(bench.count("waiting")).isZero();
  }

  @Test
  void explanation_saysOneThingOfEachRoutine() {
    bench.deliver(entry("r-rests", 1, FULL), entry("r-idle", 2, FULL));
    bench.deliver(entry("r-dropped", 3, FULL), entry("r-refused", 4, FULL));
    bench.want("r-rests", RESTING);
    bench.want("r-refused", Installer.Outcome.REFUSED);
    sharing.unwant(sharing.find("r-refused"));
    sharing.shrink();
    bench.want("r-dropped");
    bench.want("r-refused");

    assertThat(explain("r-"))
        .isEqualTo(
            """
            r-dropped
              is cold
              an entry was dropped for room, and has not come again
            r-refused
              is cold
              all of its entries were refused or thrown away
            r-idle
              is not wanted; entries that were dropped for room are fetched again when it is
            r-rests
              runs code from the cache, whose claims are final
            """);
    assertThat(explain("")).startsWith("Of 3 routines and loops that have run, 1 are on cached");
  }

  private String explain(String filter) {
    Explanation.Heat<Flags> heat =
        new Explanation.Heat<>() {
          @Override
          public long of(Slot<Flags> slot) {
            return 1;
          }

          @Override
          public String describe(Slot<Flags> slot) {
            return "is cold";
          }
        };
    return Explanation.of(sharing, bench.world, heat, filter);
  }
}
