package fleetwarm.sharing;

import static fleetwarm.sharing.Bench.MS;
import static fleetwarm.sharing.Bench.entry;
import static fleetwarm.sharing.Grade.EARLY;
import static fleetwarm.sharing.Grade.FULL;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.claims.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TurnsTest {
  private static final double WARM = 0.5;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 15})
  void hotRoutine_withNoCacheOrFewOthers_doesNotWait(int crowd) {
    Bench bench = new Bench(0.9).hear(crowd);

    assertThat(bench.want("a").slot.turnWhenHot(bench.nowNs).notBeforeNs()).isEqualTo(bench.nowNs);
  }

  @Test
  void hotRoutine_inACrowd_waitsButUnder200Ms() {
    Bench bench = new Bench(0.9).boot(4_000);

    Turn turn = bench.want("a").slot.turnWhenHot(bench.nowNs);

    assertThat(turn.notBeforeNs() - bench.nowNs).isBetween(100 * MS, 199 * MS);
  }

  @Test
  void warmRoutine_ofTheLowestLot_isCompiledAndPublishedForTheCrowd() {
    Bench bench = new Bench(0).boot(800);
    Slot<Flags> slot = bench.want("a").slot;
    assertThat(slot.turnWhenWarm(0.01, bench.nowNs)).isNull();

    Turn turn = slot.turnWhenWarm(WARM, bench.nowNs);
    slot.submit(Flags.Code.of(new byte[0]), turn, 16, bench.nowNs);

    assertThat(turn).isEqualTo(new Turn(bench.nowNs, 800, 0, EARLY));
    assertThat(bench.outbox.get(0).notBeforeNs).isEqualTo(bench.nowNs);
  }

  @Test
  void warmRoutines_ofALowLot_getTurnsOnlyAtTheCrowdsRate() {
    Bench bench = new Bench(0.01).boot(800);
    int turns = 0;
    for (int i = 0; i < 100; i++) {
      turns += bench.want("r" + i).slot.turnWhenWarm(WARM, bench.nowNs) == null ? 0 : 1;
    }
    assertThat(turns).isBetween(1, 5);

    bench.nowNs += 500 * MS;
    assertThat(bench.want("later").slot.turnWhenWarm(WARM, bench.nowNs)).isNotNull();
  }

  @Test
  void warmRoutine_ofMostLots_isNeverCompiledEarly() {
    Bench bench = new Bench(0.1).boot(800);
    Slot<Flags> slot = bench.want("a").slot;

    assertThat(slot.turnWhenWarm(WARM, bench.nowNs)).isNull();
    assertThat(slot.turnWhenWarm(WARM, bench.nowNs + 3_600_000 * MS)).isNull();
  }

  @Test
  void warmRoutine_aloneOrWithAnEntryWaiting_isNotCompiled() {
    Bench bench = new Bench(0).boot(1);
    assertThat(bench.want("a").slot.turnWhenWarm(WARM, bench.nowNs)).isNull();

    bench.world.set(7, Verdict.NOT_YET);
    bench.hear(800).deliver(entry("b", 1, FULL, 7));
    assertThat(bench.want("b").slot.turnWhenWarm(WARM, bench.nowNs)).isNull();
  }

  @Test
  void seeders_evenTwo_haveTheirTurnsAtDifferentTimes() {
    Bench low = new Bench(0.1).boot(2);
    Bench high = new Bench(0.9).boot(2);

    long lowNs = low.sharing.want("a", null).turnToSeed(low.nowNs).notBeforeNs();
    long highNs = high.sharing.want("a", null).turnToSeed(high.nowNs).notBeforeNs();

    assertThat(highNs - lowNs).isBetween(500 * MS, 2_000 * MS);
  }

  @Test
  void earlyCode_isSwappedOnlyForBetterCodeThatHolds() {
    Bench bench = new Bench(0.5).boot(800);
    Bench.Routine routine = bench.want("a");
    bench.world.set(7, Verdict.NOT_YET);
    bench.deliver(entry("a", 1, EARLY), entry("a", 2, FULL, 7));
    assertThat(routine.runs).isEqualTo("1");

    bench.world.set(7, Verdict.HOLDS);
    bench.work();

    assertThat(routine.runs).isEqualTo("2");
    assertThat(bench.reports).containsExactly("1 useful", "1 useless", "2 useful");
  }

  @Test
  void earlyCode_atOneOfItsRefiners_comesOutAndIsCompiledAgainForAll() {
    Bench bench = new Bench(0.9999).boot(800);
    Bench.Routine routine = bench.want("a");
    bench.deliver(entry("a", 1, EARLY));
    bench.hear(800);
    assertThat(routine.runs).isEqualTo("1");

    bench.nowNs += 60_000 * MS;
    bench.hear(800).deliver(entry("a", 2, EARLY));

    assertThat(routine.runs).isEqualTo("none");
    assertThat(routine.slot.turnWhenWarm(WARM, bench.nowNs)).isNull();
    HeldParcel parcel = routine.compile();
    assertThat(parcel.draft.grade()).isEqualTo(FULL);
    assertThat(parcel.notBeforeNs).isEqualTo(bench.nowNs);
  }
}
