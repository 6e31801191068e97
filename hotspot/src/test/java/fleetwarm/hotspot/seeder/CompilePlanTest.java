package fleetwarm.hotspot.seeder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import fleetwarm.hotspot.seeder.CompilePlan.Stage;
import fleetwarm.hotspot.seeder.Settling.Phase;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompilePlanTest {
  private static final String THREE_HOT = "9000 0 5\n8000 0 5\n7000 0 5";

  @Test
  void payments_getsEachMethodOnce_andOnlyHotOnesFirst() throws IOException {
    RecordedJit jit = afterAWait(payments());

    jit.runUntil(() -> !jit.plan.reservesC2());
    assertThat(jit.longestBacklog).isEqualTo(HottestFirst.BACKLOG);
    assertThat(jit.entries).isNotEmpty().allMatch(id -> jit.get(id).heat() >= RecordedJit.HOT);
    finish(jit);

    assertThat(jit.entries).hasSameSizeAs(jit.all).doesNotHaveDuplicates();
  }

  /** They go by one clock, and hear of each other's entries a third of a second late. */
  @Test
  void seedersOfThreeCohorts_haveTheHottestBetweenThemSooner_andEachCompilesThemAll()
      throws IOException {
    RecordedJit alone = afterAWait(payments());
    alone.runUntil(() -> !alone.plan.hasHottest());
    List<RecordedJit> three =
        List.of(afterAWait(payments()), afterAWait(payments()), afterAWait(payments()));

    Set<Long> published = new HashSet<>();
    for (long nowMs = 0; !published.containsAll(alone.entries); nowMs += 333) {
      long untilMs = nowMs;
      three.forEach(jit -> jit.runUntil(() -> jit.nowMs >= untilMs));
      three.forEach(jit -> published.addAll(jit.entries));
      three.forEach(jit -> jit.publishedByOthers.addAll(published));
    }

    assertThat(three.getFirst().nowMs).isLessThan(alone.nowMs * 3 / 4);
    finish(three.getFirst());
    assertThat(three.getFirst().entries).containsAll(alone.entries);
  }

  /** Beside a busy service it once took ten minutes. */
  @Test
  void payments_isSeededInLittleMoreThanC2sTime() throws IOException {
    RecordedJit jit = afterAWait(payments());

    finish(jit);

    assertThat(jit.nowMs).isLessThan(45_000);
  }

  @Test
  void calleeThatAllItsCallersInline_isLeftToTheSweep_andSteeredBeforeThem() {
    RecordedJit jit = afterAWait("9000 0 5\n9000 0 5 1");

    assertThat(jit.plan.hasHottest()).isFalse();
    assertThat(jit.steered).containsExactly(2L, 1L);
    assertThat(jit.get(2).expectedBytes).isGreaterThan(jit.get(1).expectedBytes + 400);
    finish(jit);
    assertThat(jit.entries).containsExactly(2L, 1L);
  }

  @Test
  void calleeThatIsTooLargeToInline_isAmongTheHottest_andNoPartOfItsCaller() {
    RecordedJit jit = afterAWait("9000 0 30\n9000 0 5 1");

    assertThat(jit.all).allMatch(method -> method.isQueued);
    assertThat(jit.get(1).expectedBytes).isGreaterThan(2_500);
    assertThat(jit.get(2).expectedBytes).isLessThan(1_000);
  }

  @Test
  void hottest_goByTheirWorkForEachByte() {
    RecordedJit jit = new RecordedJit("9000 0 90\n8000 0 5\n90000 0 20\n900000 0 5\n400 0 1");

    Forecast forecast = new Forecast(jit.methods(0));
    forecast.make(jit);

    assertThat(forecast.hottest(RecordedJit.HOT)).containsExactly(4L, 3L, 2L, 1L);
  }

  @Test
  void wait_ends_thoughRedefinitionsKeepCuttingItsForecastShort() {
    RecordedJit jit = new RecordedJit(THREE_HOT);
    jit.outlinesBetweenRedefinitions = 1;
    jit.enter(Phase.PROFILING);

    assertThatIllegalStateException().isThrownBy(() -> jit.enter(Phase.SETTLED));
    assertThatIllegalStateException().isThrownBy(() -> jit.enter(Phase.SETTLED));
    finish(jit);

    assertThat(jit.entries).containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  @Test
  void hotMethods_thatCallEachOther_areAllCompiled() {
    RecordedJit jit = afterAWait("9000 0 5 1 2\n8000 0 5 3 1\n7000 0 5 1 2");

    finish(jit);

    assertThat(jit.entries).containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  @Test
  void wait_sendsC2sCodeBackToProfiling_andKeepsItsPlaceInAPack() {
    RecordedJit jit = new RecordedJit(THREE_HOT);
    jit.get(1).level = Jit.OPTIMIZED;
    jit.get(1).compileId = 77;
    jit.compile(2, Jit.OPTIMIZED);

    jit.enter(Phase.PROFILING);
    jit.runFor(10_000);

    assertThat(jit.all).allMatch(method -> method.level == Jit.PROFILING);
    assertThat(jit.entries).isEmpty();
    assertThat(jit.plan.placeOf(1, 5_000)).isEqualTo(77);
  }

  @Test
  void inherited_areCompiledDuringTheWait_andLastIfAnotherSeederHasPublishedThem() {
    RecordedJit jit = new RecordedJit("300 0 5\n".repeat(40));
    jit.enter(Phase.PROFILING);
    jit.publishedByOthers.add(1L);
    jit.all.forEach(method -> jit.plan.inherit(method.id, (int) method.id));

    jit.runFor(1_000);

    assertThat(jit.plan.stage()).isEqualTo(Stage.PROFILING);
    assertThat(jit.entries).hasSize(40);
    assertThat(jit.entries.indexOf(1L)).isGreaterThanOrEqualTo(40 - HottestFirst.BACKLOG);
  }

  /**
   * If little of the last release fits, the JVM must first have had time to ask for what is hot.
   */
  @ParameterizedTest
  @CsvSource({"true, LUKEWARM", "false, CATCHING_UP"})
  void heir_goesOnToTheLukewarmAtOnce_onlyIfItHasInheritedEnough(boolean isEnough, Stage stage) {
    RecordedJit jit = new RecordedJit(THREE_HOT);
    jit.isHeir = true;
    jit.enter(Phase.PROFILING);
    jit.plan.inherit(1, 0);
    jit.runFor(1_000);
    if (isEnough) {
      jit.plan.inheritedEnough();
    }

    jit.enter(Phase.SETTLED);

    assertThat(jit.plan.stage()).isEqualTo(stage);
    finish(jit);
    assertThat(jit.entries).containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  @Test
  void heir_isNotDone_untilItsChangedAndNewMethodsHaveEntries() {
    RecordedJit jit = afterAWait("300 0 5\n300 0 5\n100 0 5");
    jit.isHeir = true;
    jit.tooEarly.add(2L);

    for (int i = 0; i < 100; i++) {
      jit.get(2).line[0]++;
      jit.runFor(100);
    }
    assertThat(jit.plan.stage()).isEqualTo(Stage.LUKEWARM);
    assertThat(jit.entries).containsExactly(1L);
    jit.get(3).line[0] = 300;
    jit.tooEarly.clear();
    finish(jit);

    assertThat(jit.entries).containsExactly(1L, 2L, 3L);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void sweep_takesFirstWhatTheServiceStillCalls_andOnlyAnHeirSparesNoEffortOnTheRest(
      boolean isHeir) {
    RecordedJit jit = afterAWait("400 0 5\n".repeat(999) + "300 0 5");
    jit.isHeir = isHeir;
    jit.runUntil(() -> !jit.entries.isEmpty());

    jit.get(1000).line[0] += Disuse.ENOUGH_CALLS;
    finish(jit);

    assertThat(jit.entries.indexOf(1000L)).isBetween(0, 500);
    if (isHeir) {
      assertThat(jit.spared).isEmpty();
    } else {
      assertThat(jit.spared).hasSizeGreaterThan(500).doesNotContain(1000L);
    }
  }

  @Test
  void heir_leavesAProfileThatNeverFills_toTheNextSweep() {
    RecordedJit jit = afterAWait("300 0 5\n300 0 5");
    jit.isHeir = true;
    jit.tooEarly.add(2L);

    for (int i = 0; i < 400; i++) {
      jit.get(2).line[0]++;
      jit.runFor(100);
    }
    assertThat(jit.plan.stage()).isEqualTo(Stage.DONE);
    assertThat(jit.entries).containsExactly(1L);
    jit.tooEarly.clear();
    jit.runFor(120_000);

    assertThat(jit.entries).containsExactly(1L, 2L);
  }

  @Test
  void heir_waitsForNoProfileThatHasStoppedGrowing() {
    RecordedJit jit = afterAWait("300 0 5");
    jit.isHeir = true;
    jit.tooEarly.add(1L);

    finish(jit);

    assertThat(jit.entries).containsExactly(1L);
  }

  @Test
  void lukewarm_thatAnotherSeederHasPublished_isLeftOut() {
    RecordedJit jit = afterAWait("300 0 5\n400 0 5\n100 0 5");
    jit.publishedByOthers.add(1L);

    finish(jit);

    assertThat(jit.entries).containsExactly(2L);
  }

  /** Or the last seeder of a build would take each trickle of code for growth. */
  @Test
  void lukewarm_thatIsLeftToAnother_countsOnceAsItsOwn() {
    RecordedJit jit = afterAWait("300 0 5\n400 0 5\n500 0 5");
    jit.publishedByOthers.addAll(List.of(1L, 3L));

    finish(jit);

    assertThat(jit.plan.passedOver()).isEqualTo(2);
  }

  @Test
  void hurry_withoutAWait_compilesWhatIsHot_butNoLukewarmOfTheJdkInASmallProgram() {
    RecordedJit jit = new RecordedJit("9000 1 5\n300 1 5\n300 0 5");
    jit.enter(Phase.SETTLED);

    jit.plan.hurry();
    finish(jit);

    assertThat(jit.entries).containsExactly(1L, 3L);
  }

  /** Or a job whose exit has too little time for all that is hot would never get through. */
  @Test
  void hurry_ofASuccessor_compilesOnlyWhatIsNotSaved() {
    RecordedJit jit = new RecordedJit(THREE_HOT);
    jit.publishedByOthers.addAll(List.of(1L, 3L));
    jit.enter(Phase.PROFILING);

    jit.plan.hurry();
    jit.enter(Phase.SETTLED);
    finish(jit);

    assertThat(jit.entries).containsExactly(2L);
  }

  @Test
  void laterSweep_findsWhatHasWarmedOrWasRedefined() {
    RecordedJit jit = afterAWait("300 0 5\n100 0 5\n300 0 5");
    finish(jit);
    jit.entries.clear();
    jit.get(2).line[0] = 300;
    jit.get(3).version = 33;
    jit.get(3).level = 0;

    jit.runFor(CompilePlan.FIRST_SWEEP_NS / 1_000_000);

    assertThat(jit.entries).containsExactlyInAnyOrder(2L, 3L);
  }

  @Test
  void startOver_makesAllCodeAgain() {
    RecordedJit jit = afterAWait(THREE_HOT);
    finish(jit);
    jit.entries.clear();

    jit.startOver();
    jit.runFor(5_000);

    assertThat(jit.entries).containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  @Test
  void replacement_thatARedefinitionHasFailed_isAskedForAgain() {
    RecordedJit jit = afterAWait("9000 0 500");
    finish(jit);

    jit.plan.replace(1, jit.get(1).compileId);
    jit.runFor(100);
    jit.redefine();
    jit.runFor(5_000);

    assertThat(jit.entries).isEqualTo(List.of(1L, 1L));
  }

  @Test
  void tryAgain_ends() {
    RecordedJit jit = new RecordedJit(THREE_HOT);
    for (int i = 0; i < CompilePlan.MOST_TRIES; i++) {
      assertThat(jit.plan.tryAgain(1, i)).isTrue();
    }

    assertThat(jit.plan.tryAgain(1, 99)).isFalse();
  }

  private static RecordedJit afterAWait(String recording) {
    RecordedJit jit = new RecordedJit(recording);
    jit.enter(Phase.PROFILING);
    jit.enter(Phase.SETTLED);
    return jit;
  }

  private static void finish(RecordedJit jit) {
    jit.runUntil(
        () -> jit.plan.stage() == Stage.DONE && jit.all.stream().noneMatch(m -> m.isQueued));
  }

  /** See journal/one-plan.md. */
  private static String payments() throws IOException {
    try (InputStream in = CompilePlanTest.class.getResourceAsStream("payments-seeding.txt")) {
      return new String(Objects.requireNonNull(in).readAllBytes(), UTF_8);
    }
  }
}
