package fleetwarm.lab.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import fleetwarm.lab.measure.Spent;
import fleetwarm.lab.report.Life.Role;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Oddity;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReportTest {
  private static final PrintStream NOWHERE = new PrintStream(OutputStream.nullOutputStream());

  @TempDir Path folder;

  private static Life life(Role role, int sharers, double lost, int compiled, String failure) {
    return life(role, sharers, lost, new Life.ByOwnSpeed(1000, 3, 2), compiled, failure);
  }

  private static Life with(Role role, Life.ByOwnSpeed own) {
    return life(role, 1, own.lostSeconds(), own, 0, null);
  }

  private static Life life(
      Role role, int sharers, double lost, Life.ByOwnSpeed own, int compiled, String failure) {
    JsonObject statistics = new JsonObject();
    statistics.addProperty("compiled_locally", compiled);
    return new Life(
        role,
        new Life.Setup(1, Mix.RETAIL, Oddity.NONE, false, 10_000, false),
        new Life.Timing(0, sharers, 1000, lost + 1, lost, own, new int[] {0, 50, 100, 100}),
        course(lost),
        7,
        Double.NaN,
        1,
        statistics,
        failure);
  }

  /** It is at full speed a second after it has lost so much, all of which went to C2. */
  private static Life.Course course(double lost) {
    Spent spent = new Spent(lost + 1, Map.of("computing: C2", lost), 0);
    return new Life.Course(0.1, 0.5, Double.isFinite(lost) ? spent : null, spent, Map.of());
  }

  @Test
  void phases_withOneOfTenNeverWarm_showItAsTheTailAndLeaveItOutOfTheMeans() {
    Life[] lives = new Life[10];
    Arrays.setAll(lives, i -> life(Role.NEW, 1, i == 0 ? Double.POSITIVE_INFINITY : i, 0, null));
    Phases phases = new Phases(share(0, lives));

    assertThat(phases.ends())
        .contains(
            List.of("its own steady speed", "6.00", "10.00", "infinite", "infinite"),
            List.of("the pack is complete", "infinite", "infinite", "infinite", "infinite"));
    assertThat(phases.uses()).contains(List.of("computing: C2", "5.00", "-", "-"));
    assertThat(phases.slowest().stream().skip(1).map(row -> row.get(1)))
        .startsWith("infinite", "10.0");
  }

  private static Results share(int number, Life... lives) {
    return new Results(
        "plan", 2, List.of(number), List.of(), Double.NaN, Results.Audit.NONE, List.of(lives));
  }

  @Test
  void fleet_withACanaryNodesAndSharedCores_chargesThemAll() {
    Results merged =
        Results.merge(
            List.of(
                share(0, life(Role.CANARY, 1, 10, 100, null), life(Role.NEW, 2, 1, 20, null)),
                share(1, life(Role.NEW, 2, 3, 30, null), life(Role.CACHE_FREE, 2, 20, 100, null))),
            List.of(),
            3);

    assertThat(new Summary(merged).fleet())
        .contains(
            List.of("core-seconds lost with the cache", "15.0", "3.8"),
            List.of("core-seconds saved", "15.0", "-3.2"),
            List.of("compiles of each routine of a build", "", "1.5"));
  }

  @Test
  void coresSaved_byQuickStartsThatStaySlow_isALoss() {
    Results results =
        share(
            0,
            with(Role.NEW, new Life.ByOwnSpeed(800, 4, 3)),
            with(Role.CACHE_FREE, new Life.ByOwnSpeed(1000, 40, 33)));

    assertThat(new Summary(results).coresSaved())
        .contains(List.of("by the starts", "40", "0"), List.of("in all", "-960", "-1,000"));
  }

  @Test
  void coresSaved_whereControlsAreAsSlow_losesNothingBySpeed() {
    Summary summary =
        new Summary(
            share(
                0,
                with(Role.NEW, new Life.ByOwnSpeed(800, 4, 3)),
                with(Role.CONTROL, new Life.ByOwnSpeed(800, 40, 33)),
                with(Role.CACHE_FREE, new Life.ByOwnSpeed(1000, 40, 33))));

    assertThat(summary.coresSaved()).contains(List.of("in all", "40", "0"));
    assertThat(summary.besideControls())
        .contains(
            List.of("steady speed, mean (% of full speed)", "80.0", "80.0"),
            List.of("not served at the controls' speed, with nodes (s)", "0.22", "0.22"));
  }

  @Test
  void merge_withAShareMissingOrTwice_isRefused() {
    assertThatThrownBy(() -> Results.merge(List.of(share(1)), List.of(), 0))
        .hasMessageContaining("each of 2 shares once");
    assertThatThrownBy(() -> Results.merge(List.of(share(1), share(1)), List.of(), 0))
        .hasMessageContaining("each of 2 shares once");
  }

  @Test
  void write_instanceNeverAtFullSpeed_staysInfiniteThroughJson() throws IOException {
    Life never = life(Role.NEW, 1, Double.POSITIVE_INFINITY, 0, null);
    Report.write(share(0, never, life(Role.CACHE_FREE, 1, 9, 5, null)), folder, NOWHERE);

    assertThat(new Summary(Results.read(folder.resolve("results.json"))).starts())
        .contains(List.of("lost capacity, mean (s)", "infinite", "9.00"));
  }

  @Test
  void write_failureAndMarkWithMarkup_failsAndKeepsThemText() throws Exception {
    List<Life> lives =
        List.of(life(Role.NEW, 1, 1, 0, "<b>wrong"), life(Role.CACHE_FREE, 1, 9, 5, null));
    List<Results.Mark> marks = List.of(new Results.Mark(0.5, "<b>cut & 100%"));

    assertThat(
            Report.write(
                new Results("<b>", 1, List.of(0), marks, 1, Results.Audit.NONE, lives),
                folder,
                NOWHERE))
        .isFalse();
    assertThat(Files.readString(folder.resolve("report.html")))
        .contains("FAILED", "&lt;b&gt;wrong")
        .doesNotContain("<b>");
    var parser = DocumentBuilderFactory.newInstance().newDocumentBuilder();
    assertThat(
            parser.parse(folder.resolve("capacity.svg").toFile()).getFirstChild().getTextContent())
        .contains("<b>cut & 100%");
  }

  @Test
  void write_withALostEntryInOneShare_fails() throws Exception {
    Life fine = life(Role.NEW, 1, 1, 0, null);
    var audit =
        new Results.Audit(List.of(List.of(1.0)), List.of("this saved entry is lost: ab cd"));
    var lossy = new Results("plan", 2, List.of(1), List.of(), Double.NaN, audit, List.of(fine));
    Results all =
        Results.merge(
            List.of(share(0, fine, life(Role.CACHE_FREE, 1, 9, 9, null)), lossy), List.of(), 0);

    assertThat(Report.write(all, folder, NOWHERE)).isFalse();
    assertThat(Files.readString(folder.resolve("report.html"))).contains("FAILED", "lost: ab cd");
  }
}
