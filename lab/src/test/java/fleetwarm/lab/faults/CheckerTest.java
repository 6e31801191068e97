package fleetwarm.lab.faults;

import static fleetwarm.lab.faults.Event.ANY_NODE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Doctors a sound record in one way at a time, and expects exactly the rule that this breaks. */
class CheckerTest {
  private static final int ENTRY = Entries.number(0, 0);
  private static final int SIBLING = Entries.number(0, 1);
  private static final int FOREIGN = Entries.number(1, 0);
  private static final int DOOMED = Entries.number(Entries.RETIRED_BUILD, 0);

  @TempDir Path folder;

  private final List<Event> record =
      new ArrayList<>(
          List.of(
              new Event.Begin(0, 3),
              new Event.Publish(at(1), at(2), ENTRY, true, 0),
              new Event.Publish(at(1), at(2), FOREIGN, true, 0),
              new Event.Publish(at(1), at(2), DOOMED, true, 0),
              fetch(3, 3.1, ANY_NODE, ENTRY, ENTRY),
              follow(0, 50, ANY_NODE, true, 2.1, ENTRY),
              replay(1, "aa", 10, null),
              new Event.End(at(60))));

  @Test
  void check_soundRecord_breaksNothing() {
    assertBreaks();
  }

  @Test
  void check_savedEntryCalledAbsent_breaksPresent() {
    assertBreaks(fetch(3, 3.1, 1, ENTRY), Rule.PRESENT);
  }

  @Test
  void check_absentDuringOutage_breaksPresent() {
    outage(10, 20);
    assertBreaks(fetch(12, 12.1, 1, ENTRY), Rule.PRESENT);
  }

  @Test
  void check_absentBeforeSaved_breaksNothing() {
    assertBreaks(fetch(1.5, 2.5, 1, ENTRY));
  }

  @Test
  void check_routineLacksOneVariant_breaksPresent() {
    record.add(new Event.Publish(at(55), at(56), SIBLING, true, 0));
    assertBreaks(
        new Event.Fetch(at(57), at(58), 1, 0, ENTRY, true, List.of(ENTRY), false, null),
        Rule.PRESENT);
  }

  @Test
  void check_answerSaysItIsPartial_isExcusedOnlyByAnOldDisk() {
    record.add(new Event.Publish(at(55), at(56), SIBLING, true, 0));
    record.add(new Event.Doubt(at(56), at(59), false));
    assertBreaks(
        new Event.Fetch(at(57), at(58), 1, 0, ENTRY, true, List.of(ENTRY), true, null),
        Rule.PRESENT);
    assertBreaks(new Event.Doubt(at(56), at(59), true));
    assertBreaks(fetch(57, 58, 1, ENTRY), Rule.PRESENT);
  }

  @Test
  void check_nodesInDoubt_mustStillHandOutWhatIsSaved() {
    record.add(new Event.Doubt(at(3), at(9), false));
    assertBreaks(fetch(3, 9, ANY_NODE, SIBLING));
    assertBreaks(fetch(3, 9, ANY_NODE, ENTRY, ENTRY), Rule.FETCH_IN_TIME);
  }

  @Test
  void check_slowLinks_excuseAFewRoundTrips() {
    record.add(new Event.Slow(at(3), at(9), 200));
    assertBreaks(fetch(4, 7.5, ANY_NODE, ENTRY, ENTRY));
    assertBreaks(fetch(4, 7.7, ANY_NODE, ENTRY, ENTRY), Rule.FETCH_IN_TIME);
  }

  @Test
  void check_oneNodeNotReady_breaksNothing() {
    assertBreaks(unanswered(3, 4, 1));
  }

  @Test
  void check_fetchFailsWithMajority_breaksDeadline() {
    assertBreaks(unanswered(3, 4, ANY_NODE), Rule.FETCH_IN_TIME);
  }

  @Test
  void check_lateFetchWhileMinorityIsDownAndRecorderStalls_breaksDeadline() {
    record.add(new Event.Fault(at(10), at(10), at(20), "kill", List.of(0)));
    record.add(new Event.Stall(at(11), at(13)));
    assertBreaks(fetch(11, 13.01, ANY_NODE, ENTRY, ENTRY), Rule.FETCH_IN_TIME);
  }

  @Test
  void check_lateFetchUntilMajorityIsReady_breaksNothing() {
    outage(10, 20);
    assertBreaks(fetch(22, 25, ANY_NODE, ENTRY, ENTRY));
  }

  @Test
  void check_lateFetchAfterOutage_breaksDeadline() {
    outage(10, 20);
    assertBreaks(fetch(23.1, 26, ANY_NODE, ENTRY, ENTRY), Rule.FETCH_IN_TIME);
  }

  @Test
  void check_nodesUnreadyWithoutFault_areNotExcused() {
    record.add(new Event.Readiness(at(10), 0, false));
    record.add(new Event.Readiness(at(10), 1, false));
    assertBreaks(fetch(11, 14, ANY_NODE, ENTRY, ENTRY), Rule.FETCH_IN_TIME);
  }

  @Test
  void check_nodeNeverReturns_breaksComplete() {
    record.add(new Event.Readiness(at(10.1), 0, false));
    assertBreaks(new Event.Fault(at(10), at(10), at(20), "kill", List.of(0)), Rule.COMPLETE);
  }

  @Test
  void check_publishFailsWithMajority_breaksSaves() {
    assertBreaks(new Event.Publish(at(11), at(41), SIBLING, false, 0), Rule.SAVES);
  }

  @Test
  void check_savedWithoutMajority_breaksMajority() {
    outage(10, 20);
    assertBreaks(new Event.Publish(at(11), at(12), FOREIGN + 3, true, 0), Rule.MAJORITY);
  }

  @Test
  void check_nodeLacksEntryAtAudit_breaksKept() {
    assertBreaks(follow(55, 59, 2, true, 56), Rule.KEPT);
  }

  @Test
  void check_feedIsLate_breaksDeadline() {
    assertBreaks(follow(0, 9, ANY_NODE, false, 4.01, ENTRY), Rule.FEED_IN_TIME);
  }

  @Test
  void check_feedSkipsEntry_breaksDeadline() {
    assertBreaks(follow(5, 8, ANY_NODE, false, 5.1), Rule.FEED_IN_TIME);
  }

  @Test
  void check_feedWaitsForOutage_breaksNothing() {
    outage(10, 20);
    assertBreaks(follow(12, 40, ANY_NODE, false, 26.9, ENTRY));
  }

  @Test
  void check_feedLateAfterOutage_breaksDeadline() {
    outage(10, 20);
    assertBreaks(follow(12, 40, ANY_NODE, false, 27.1, ENTRY), Rule.FEED_IN_TIME);
  }

  @Test
  void check_feedBringsOtherBuild_breaksOwnBuild() {
    assertBreaks(follow(5, 8, ANY_NODE, false, 5.1, ENTRY, FOREIGN), Rule.OWN_BUILD);
  }

  @Test
  void check_fetchBringsOtherBuild_breaksOwnBuild() {
    assertBreaks(
        new Event.Fetch(at(3), at(4), 1, 0, FOREIGN, false, List.of(FOREIGN), false, null),
        Rule.OWN_BUILD);
  }

  @Test
  void check_twoBuildsShareFingerprint_breaksOwnBuild() {
    assertBreaks(replay(2, "aa", 10, null), Rule.OWN_BUILD);
  }

  @Test
  void check_garbledEntry_breaksWhole() {
    assertBreaks(fetch(3, 3.1, 1, ENTRY, ENTRY, Event.GARBLED), Rule.WHOLE);
  }

  @Test
  void check_retiredEntryReturns_breaksRetired() {
    record.add(new Event.Retire(at(5), at(6), Entries.RETIRED_BUILD, 1, false));
    record.add(fetch(5.5, 5.6, 1, DOOMED, DOOMED));
    record.add(fetch(5.5, 5.6, 1, DOOMED));
    assertBreaks();
    assertBreaks(fetch(7, 7.1, 1, DOOMED, DOOMED), Rule.RETIRED);
  }

  @Test
  void check_entryOfNewEpochAbsent_breaksPresent() {
    record.add(new Event.Retire(at(5), at(6), Entries.RETIRED_BUILD, 1, false));
    record.add(new Event.Publish(at(7), at(8), DOOMED + 3, true, 1));
    assertBreaks(fetch(9, 9.1, 1, DOOMED + 3), Rule.PRESENT);
  }

  @Test
  void check_failedRetireDropsAnEntry_breaksPresent() {
    record.add(new Event.Retire(at(5), at(6), Entries.RETIRED_BUILD, 0, false));
    assertBreaks(fetch(9, 9.1, 1, DOOMED), Rule.PRESENT);
  }

  @Test
  void check_retireInDoubtDropsALaterEntry_breaksPresent() {
    record.add(new Event.Retire(at(5), at(6), Entries.RETIRED_BUILD, 0, true));
    record.add(new Event.Publish(at(7), at(8), DOOMED + 3, true, 0));
    assertBreaks(fetch(9, 9.1, 1, DOOMED));
    assertBreaks(fetch(9, 9.1, 1, DOOMED + 3), Rule.PRESENT);
  }

  @Test
  void check_savedInARetiredEpoch_breaksPresent() {
    record.add(new Event.Retire(at(5), at(6), Entries.RETIRED_BUILD, 1, false));
    record.add(new Event.Publish(at(7), at(8), DOOMED + 3, true, 0));
    assertBreaks(fetch(9, 9.1, 1, DOOMED + 3), Rule.PRESENT);
  }

  @Test
  void check_savedByUnconfirmedNodes_breaksMajority() {
    assertBreaks(new Event.Unconfirmed(at(0.5), at(2.5)), Rule.MAJORITY);
  }

  @Test
  void check_wrongAnswer_breaksOutputs() {
    assertBreaks(replay(1, "", 10, "answer 7 is wrong"), Rule.OUTPUTS);
  }

  @Test
  void check_instanceNeverOptimizes_breaksOutputs() {
    assertBreaks(replay(1, "aa", 0, null), Rule.OUTPUTS);
  }

  @Test
  void check_recordCutShort_breaksComplete() {
    record.remove(record.size() - 1);
    assertEquals(Set.of(Rule.COMPLETE), Checker.check(new History(record)).broken());
  }

  @Test
  void checkFiles_noDeadlines_forgivesOnlyLateness() throws IOException {
    Path file = Files.write(folder.resolve("run"), record.stream().map(Recorder::line).toList());
    Path late = Files.writeString(folder.resolve("a"), Recorder.line(unanswered(3, 9, ANY_NODE)));
    Path lost = Files.writeString(folder.resolve("b"), Recorder.line(fetch(3, 4, 1, ENTRY)));
    assertTrue(CheckCommand.check(List.of(file), false));
    assertFalse(CheckCommand.check(List.of(file, late), false));
    assertTrue(CheckCommand.check(List.of(file, late), true));
    assertFalse(CheckCommand.check(List.of(file, lost), true));
  }

  @Test
  void read_brokenLine_namesIt() throws IOException {
    Path file = Files.writeString(folder.resolve("run"), "Fetch {\"startUs\":");
    assertTrue(
        assertThrows(LabException.class, () -> Recorder.read(file)).getMessage().contains("Fetch"));
  }

  private void assertBreaks() {
    assertEquals(Set.of(), Checker.check(new History(record)).broken());
  }

  private void assertBreaks(Event doctored, Rule... rules) {
    record.add(doctored);
    assertEquals(Set.of(rules), Checker.check(new History(record)).broken());
  }

  /** Two of the three nodes are down, and are ready 3 s after the repair. */
  private void outage(double from, double to) {
    record.add(new Event.Fault(at(from), at(from), at(to), "kill", List.of(0, 1)));
    for (int node = 0; node < 2; node++) {
      record.add(new Event.Readiness(at(from + 0.1), node, false));
      record.add(new Event.Readiness(at(to + 3), node, true));
    }
  }

  private static Event fetch(double from, double to, int node, int entry, Integer... found) {
    return new Event.Fetch(
        at(from), at(to), node, Entries.build(entry), entry, false, List.of(found), false, null);
  }

  private static Event unanswered(double from, double to, int node) {
    return new Event.Fetch(at(from), at(to), node, 0, ENTRY, false, List.of(), false, "not ready");
  }

  private static Event follow(
      double from, double to, int node, boolean audit, double arrival, Integer... entries) {
    List<Event.Delivery> deliveries = List.of(new Event.Delivery(at(arrival), List.of(entries)));
    return new Event.Follow(at(from), at(to), node, 0, audit, deliveries);
  }

  private static Event replay(int build, String fingerprint, int compiled, String failure) {
    return new Event.Replay(at(1), at(5), build, fingerprint, 9_000, 300, compiled, 0, failure);
  }

  private static long at(double seconds) {
    return Math.round(seconds * 1e6);
  }
}
