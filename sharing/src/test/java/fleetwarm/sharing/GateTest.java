package fleetwarm.sharing;

import static fleetwarm.claims.Verdict.BROKEN;
import static fleetwarm.claims.Verdict.HOLDS;
import static fleetwarm.claims.Verdict.NOT_YET;
import static fleetwarm.sharing.Bench.entry;
import static fleetwarm.sharing.Grade.FULL;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.sharing.Installer.Outcome;
import fleetwarm.sharing.Slot.Loss;
import org.junit.jupiter.api.Test;

class GateTest {
  private final Bench bench = new Bench(0.5);

  @Test
  void entry_forARoutineThatNobodyWants_isAnnouncedAndLeftUnchecked() {
    bench.deliver(entry("a", 1, FULL, 7), entry("a", 2, FULL, 8));

    assertThat(bench.arrived).containsExactly("a");
    assertThat(bench.sharing.unwanted()).containsExactly("a");
    assertThat(bench.count("claims_distinct")).isZero();
    assertThat(bench.want("a").runs).isEqualTo("1");
  }

  @Test
  void entry_waitsGoesInAndGoesOutInsideTheChange() {
    bench.world.set(7, NOT_YET);
    Bench.Routine routine = bench.want("a");
    bench.deliver(entry("a", 1, FULL, 7));
    assertThat(routine.runs).isEqualTo("none");
    assertThat(bench.count("waiting")).isOne();

    bench.world.set(7, HOLDS);
    bench.work();
    assertThat(routine.runs).isEqualTo("1");
    assertThat(bench.count("waiting")).isZero();

    bench.world.set(7, BROKEN);
    assertThat(routine.runs).isEqualTo("none");
    assertThat(bench.count("invalidated")).isOne();
  }

  @Test
  void revocation_takesCachedCodeOutAndLetsNoneIn() {
    bench.world.set(7, NOT_YET);
    Bench.Routine running = bench.want("a");
    Bench.Routine waiting = bench.want("b");
    bench.deliver(entry("a", 1, FULL), entry("a", 2, FULL), entry("b", 3, FULL, 7));
    assertThat(running.runs).isEqualTo("1");

    bench.isRevoked = true;
    bench.world.set(7, HOLDS);
    bench.work();
    assertThat(waiting.runs).isEqualTo("none");
    assertThat(bench.hasReportedRevoked).isFalse();
    bench.tick();
    assertThat(running.runs).isEqualTo("none");
    assertThat(bench.hasReportedRevoked).isTrue();
  }

  @Test
  void close_takesCachedCodeOutAndLetsNoneIn() {
    Bench.Routine running = bench.want("a");
    bench.deliver(entry("a", 1, FULL), entry("b", 2, FULL));
    assertThat(running.runs).isEqualTo("1");

    bench.sharing.close();
    assertThat(bench.want("b").runs).isEqualTo("none");
    bench.work();
    assertThat(running.runs).isEqualTo("none");
  }

  @Test
  void variants_areTriedByGradeAndThenByArrival() {
    bench.deliver(entry("a", 1, FULL), entry("a", 2, FULL + 1), entry("a", 3, FULL + 1));

    assertThat(bench.want("a").runs).isEqualTo("2");
  }

  @Test
  void variants_falseOrRefused_giveWayAndAreReported() {
    Bench.Routine routine = bench.want("a");
    bench.world.set(7, BROKEN);
    routine.outcomes.put(2, Outcome.REFUSED);
    routine.outcomes.put(3, Outcome.MALFORMED);

    bench.deliver(
        entry("a", 1, FULL, 7), entry("a", 2, FULL), entry("a", 3, FULL), entry("a", 4, FULL));

    assertThat(routine.runs).isEqualTo("4");
    assertThat(bench.reports).containsExactly("1 useless", "2 useless", "3 useless", "4 useful");
    assertThat(bench.count("rejected")).isEqualTo(3);
    assertThat(bench.count("rejected_malformed")).isOne();
  }

  @Test
  void entry_withFalseClaims_tellsTheRuntimeAllOfThem() {
    bench.world.set(7, BROKEN);
    bench.world.set(9, BROKEN);
    bench.want("a");

    bench.deliver(entry("a", 1, FULL, 7, 8, 9));

    assertThat(bench.refuted).containsExactly(new Flags.Raised(7), new Flags.Raised(9));
  }

  @Test
  void entry_thatCannotLinkYet_waitsForTheNextFill() {
    Bench.Routine routine = bench.want("a");
    routine.outcomes.put(1, Outcome.LATER);
    bench.deliver(entry("a", 1, FULL));
    assertThat(bench.count("waiting")).isOne();
    assertThat(bench.count("rejected")).isZero();

    routine.outcomes.clear();

    assertThat(routine.slot.fill()).isTrue();
    assertThat(bench.count("waiting")).isZero();
  }

  @Test
  void lose_forGood_keepsTheVariantOutEvenIfItComesAgain() {
    Bench.Routine routine = bench.want("a");
    bench.deliver(entry("a", 1, FULL));

    routine.slot.lose(Loss.FOR_GOOD);
    bench.deliver(entry("a", 1, FULL));

    assertThat(routine.runs).isEqualTo("none");
  }

  @Test
  void lose_forAWrongGuess_isReportedAndRaisesTheNextGrade() {
    Bench.Routine routine = bench.want("a");
    bench.deliver(entry("a", 1, FULL + 2));

    routine.slot.lose(Loss.WRONG_GUESS);

    assertThat(bench.reports).containsExactly("1 useful", "1 useless");
    assertThat(routine.compile().draft.grade()).isEqualTo(FULL + 3);
  }

  @Test
  void lose_mayReturn_installsKeptBytesAgainAndFetchesDroppedOnes() {
    Bench.Routine routine = bench.want("a");
    routine.outcomes.put(1, Outcome.INSTALLED_KEEP_BYTES);
    bench.boot(1).deliver(entry("a", 1, FULL));

    routine.slot.lose(Loss.MAY_RETURN);
    bench.work();
    assertThat(routine.runs).isEqualTo("1");
    assertThat(bench.asked).isEmpty();

    bench.sharing.shrinkTo(0);
    assertThat(routine.runs).isEqualTo("1");
    routine.slot.lose(Loss.MAY_RETURN);
    assertThat(bench.forgotten).containsExactly(1L);
    assertThat(bench.asked).containsExactly("a");
    bench.deliver(entry("a", 1, FULL));
    assertThat(routine.runs).isEqualTo("1");
  }

  @Test
  void routine_discardedTwiceForItsClaims_isUnsteadyAndItsCodeRanksHigher() {
    Bench.Routine routine = bench.want("a");
    routine.compile(1);
    bench.world.set(1, BROKEN);
    assertThat(routine.slot.isUnsteady()).isFalse();

    routine.compile(2);
    bench.world.set(2, BROKEN);

    assertThat(routine.slot.isUnsteady()).isTrue();
    assertThat(routine.compile().draft.grade()).isEqualTo(FULL + 1);
  }

  @Test
  void hotRoutine_withNothingUsableInThePack_asksForVariantsOnce() {
    bench.world.set(7, BROKEN);
    bench.deliver(entry("packed", 1, FULL, 7));
    bench.boot(1).deliver(entry("fed", 2, FULL, 7));
    Bench.Routine packed = bench.want("packed");

    packed.slot.turnWhenHot(bench.nowNs);
    packed.slot.turnWhenHot(bench.nowNs);
    bench.want("fed").slot.turnWhenHot(bench.nowNs);

    assertThat(bench.asked).containsExactly("packed");
  }

  @Test
  void explanation_namesTheClaimsThatKeepCodeOut() {
    bench.world.set(7, NOT_YET);
    bench.world.set(8, BROKEN);
    bench.want("a");
    bench.deliver(entry("a", 1, FULL, 7), entry("a", 2, FULL, 8));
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

    assertThat(Explanation.of(bench.sharing, bench.world, heat, ""))
        .contains("a\n  is cold\n  an entry waits until flag 7 is raised\n    here, it is NOT_YET")
        .contains("it expected that flag 8 is raised")
        .contains("1 expects that flag 7 is raised");
  }
}
