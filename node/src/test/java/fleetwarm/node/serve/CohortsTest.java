package fleetwarm.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Repair;
import fleetwarm.protocol.Run;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CohortsTest {
  private static final String SHOPS = Cohorts.tagOf("shops");
  private static final String APPS = Cohorts.tagOf("apps");
  private static final Repair ASKED = Repair.of(0).then(Repair.Stage.RESEED_ASKED, 1);
  private static final int FOR_IT = Round.firstFor(ASKED.request());

  private static Note round(String text, Round round) {
    return new Note(Note.Kind.ROUND, text, round.number());
  }

  private static Cohorts of(Note... notes) {
    return new Cohorts(new BuildNotes(List.of(notes)));
  }

  @Test
  void stage_ofAnUnlistedCohort_isNotSeeded() {
    Cohorts cohorts = of(round(SHOPS, Round.done(1, 0)));
    assertThat(cohorts.stageOf(SHOPS)).isEqualTo(AutoSeeding.DONE);
    assertThat(cohorts.stageOf(APPS)).isEqualTo(AutoSeeding.NONE);
  }

  @Test
  void stage_ofALaterRound_hasFinishedOnlyIfAnEarlierOneHas() {
    Note open = round(SHOPS, Round.open(FOR_IT, 0, 0));
    Note earlier = round("done " + SHOPS, Round.done(1, 0));
    assertThat(of(open, ASKED.note()).stageOf(SHOPS)).isEqualTo(AutoSeeding.SEEDING);
    assertThat(of(open, earlier, ASKED.note()).stageOf(SHOPS)).isEqualTo(AutoSeeding.RESEEDING);
  }

  @Test
  void stage_ofARoundThatNoOperatorAskedFor_staysDone() {
    Cohorts cohorts =
        of(round(SHOPS, Round.open(2, 0, 0)), round("done " + SHOPS, Round.done(1, 0)));
    assertThat(cohorts.stageOf(SHOPS)).isEqualTo(AutoSeeding.DONE);
  }

  @Test
  void stage_afterTenDeaths_isGivenUpUntilAReseed() {
    Note lost = round(SHOPS, Round.open(1, Losses.MOST_DEATHS, Losses.MOST_DEATHS));
    assertThat(of(lost).stageOf(SHOPS)).isEqualTo(AutoSeeding.GIVEN_UP);
    assertThat(of(lost, ASKED.note()).stageOf(SHOPS)).isEqualTo(AutoSeeding.SEEDING);
  }

  @Test
  void stage_seededAheadInOneCohortAndChosenInAnother_needsBoth() {
    Run failed = new Run("main", "apps", 1, "1", "", Run.State.FAILED, "a test");
    Note chosen = round(SHOPS, Round.done(1, 0));
    assertThat(of(chosen, failed.note()).stageOf(APPS)).isEqualTo(AutoSeeding.NONE);
    assertThat(of(chosen, failed.with(Run.State.SEEDED, "").note()).stageOf(APPS))
        .isEqualTo(AutoSeeding.DONE);
  }

  @Test
  void stage_ofAnEarlyReleasesFullShare_isDone() {
    assertThat(of(Note.seeded("main")).stageOf(SHOPS)).isEqualTo(AutoSeeding.DONE);
  }

  @Test
  void tags_listIsCut_haveOneThatIsNeverSeeded() {
    Cohorts cohorts =
        of(
            IntStream.range(0, 100)
                .mapToObj(i -> round(Cohorts.tagOf("c" + i), Round.done(1, 0)))
                .toArray(Note[]::new));
    assertThat(cohorts.stageOf(cohorts.tags())).isEqualTo(AutoSeeding.NONE);
  }
}
