package fleetwarm.node.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Milestone;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Note;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryTest {
  private static final long DAY_MS = 86_400_000;
  private static final long NOW_MS = 1_000 * DAY_MS;

  @TempDir Path folder;
  private final FleetKey fleet = FleetKey.generate();
  private final List<Build> builds = new ArrayList<>();
  private final Set<Hash> running = new HashSet<>();
  private long gapMs;

  @Test
  void choose_usesMayBeLost_countsTimeAndPlacesFromThen() throws IOException {
    for (int age = 10; age <= 40; age += 10) {
      add("pay", age, age, "p" + age);
    }
    gapMs = NOW_MS - 15 * DAY_MS;
    assertThat(expired("pay unused-for 16d")).isEmpty();
    assertThat(expired("pay unused-for 14d")).containsExactly("p20", "p30", "p40");
    assertThat(expired("pay unused-for 14d keep-last 2")).isEmpty();
    gapMs = NOW_MS - 25 * DAY_MS;
    assertThat(expired("pay unused-for 14d keep-last 2")).containsExactly("p30", "p40");
  }

  @Test
  void choose_eachService_followsItsOwnLine() throws IOException {
    for (int age = 10; age <= 40; age += 10) {
      add("pay", age, age, "p" + age);
      add("ledger", age, age, "l" + age);
      add("", age, age, "shop-" + age);
    }
    assertThat(expired("pay unused-for 35d\nledger never # Audited\n\n* unused-for 1d keep-last 2"))
        .containsExactlyInAnyOrder("p40", "shop-30", "shop-40");
    assertThat(expired("shop unused-for 35d")).containsExactly("shop-40");
  }

  @Test
  void choose_nameThatBeginsWithALinesService_isSparedByThatLine() throws IOException {
    for (int age = 10; age <= 20; age += 10) {
      add("", age, age, "ledger-api-" + age);
      add("", age, age, "ledgers-" + age);
    }
    assertThat(expired("ledger never\n* unused-for 1d")).containsExactly("ledgers-20");
  }

  @Test
  void choose_whateverThePolicy_sparesThePinnedTheRunningAndTheNewest() throws IOException {
    add("pay", 2, 90, "used last");
    add("pay", 3, 3, "newest");
    add("pay", 4, 80, "old");
    running.add(add("pay", 5, 70, "running"));
    add("pay", 6, 60, "pinned", new Note(Note.Kind.PIN, "", 1));
    assertThat(expired("* unused-for 0s")).containsExactly("old");
  }

  @Test
  void choose_buildOfAnUnknownOrAnotherService_stays() throws IOException {
    add("", 1, 1, "v3");
    add("", 2, 2, "v2");
    add("", 1, 1, "pay-3");
    add("", 1, 1, "shop-3");
    add("", 2, 2, "pay-2", new Note(Note.Kind.NAME, "shop-2", 1));
    assertThat(expired("shop never\n* unused-for 0s")).isEmpty();
    assertThat(expired("* unused-for 0s")).containsExactly("pay-2");
  }

  @Test
  void choose_releaseThatWasSeededOnTwoJdks_keepsBothBuilds() throws IOException {
    add("pay", 1, 1, "pay-7");
    add("pay", 2, 2, "pay-7");
    add("pay", 3, 3, "pay-6");
    assertThat(expired("\uFEFFpay unused-for 0s")).containsExactly("pay-6");
  }

  @Test
  void choose_unnamedBuildsAfterARollback_sparesTheOneThatWasSeededLast() throws IOException {
    add("pay", 1, 0, "", firstSaved(20));
    add("pay", 9, 0, "", firstSaved(30));
    Hash oldest = add("pay", 10, 0, "", firstSaved(10));
    add("shop", 1, 0, "");
    add("shop", 9, 0, "");
    assertThat(expired("* unused-for 2d")).containsExactly(oldest.toString());
  }

  @Test
  void choose_buildsWithNoStamp_keepsThoseDatedAfterTheLastStamp() throws IOException {
    Note early = new Note(Note.Kind.PROGRAM, "Main", 10);
    Hash before = add("pay", 3, 0, "", early);
    add("pay", 4, 0, "", new Note(Note.Kind.PROGRAM, "Main", 30));
    add("pay", 5, 0, "", new Note(Note.Kind.PROGRAM, "Main", 40));
    builds.add(0, builds.remove(2));
    assertThat(expired("* unused-for 2d")).isEmpty();

    add("pay", 1, 0, "", early, firstSaved(20_000));
    builds.add(0, builds.remove(3));
    assertThat(expired("* unused-for 2d")).containsExactly(before.toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void choose_rollbackAmongBuildsWithNoStamp_sparesTheNewestRelease(boolean isAnotherBuild)
      throws IOException {
    Note oldCode = new Note(Note.Kind.CODE, "old", 1);
    Note named = new Note(Note.Kind.ORDER, "NAMED", 90_000);
    if (isAnotherBuild) {
      add("pay", 0, 0, "", oldCode, savedAtS(90), firstSaved(90_000));
      add("pay", 1, 0, "", oldCode, savedAtS(10));
    } else {
      add("pay", 0, 0, "", oldCode, savedAtS(10), named);
    }
    Hash between = add("pay", 8, 0, "", new Note(Note.Kind.CODE, "between", 1), savedAtS(20));
    add("pay", 9, 0, "", new Note(Note.Kind.CODE, "newest", 1), savedAtS(30));

    assertThat(expired("* unused-for 2d")).containsExactly(between.toString());
  }

  @Test
  void choose_rollbackAmongBuildsWithNoStampOrDate_sparesAllUntilANewRelease() throws IOException {
    Note oldCode = new Note(Note.Kind.CODE, "old", 1);
    add("pay", 0, 0, "", oldCode, savedAtS(90), firstSaved(90_000));
    add("pay", 1, 0, "", oldCode, savedAtS(0));
    add("pay", 9, 0, "", new Note(Note.Kind.CODE, "newest", 1), savedAtS(0));
    assertThat(expired("* unused-for 2d")).isEmpty();

    add("pay", 0, 0, "", new Note(Note.Kind.CODE, "new", 1), savedAtS(99), firstSaved(99_000));
    assertThat(expired("* unused-for 2d")).containsExactly(builds.get(2).fingerprint().toString());
  }

  @Test
  void choose_olderReleaseThatALaggingNodeStampedAgain_sparesTheNewest() throws IOException {
    add("pay", 1, 0, "", firstSaved(30), BuildNotes.ofFirstCode(30), BuildNotes.ofFirstCode(10));
    add("pay", 8, 0, "", firstSaved(20), BuildNotes.ofFirstCode(20));
    Hash oldest = add("pay", 9, 0, "", firstSaved(5), BuildNotes.ofFirstCode(5));

    assertThat(expired("* unused-for 2d")).containsExactly(oldest.toString());
  }

  private static Note savedAtS(long atS) {
    return new Note(Note.Kind.PROGRAM, "Main", atS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "pay"})
  void choose_oldAotCache_takesNoPlaceAndGoesOnceUnusedForADay(String service) throws IOException {
    Hash newest = add(service, 3, 3, "pay-2");
    add(service, 0, 0, "", attachedTo(newest));
    Hash unused = add(service, 2, 0, "", attachedTo(newest));
    add(service, 4, 4, "pay-1");

    assertThat(expired("* unused-for 0s")).containsExactly("pay-1", unused.toString());
  }

  @Test
  void choose_forgottenBuilds_keepsOneMoreOfTheirServiceForEach() throws IOException {
    for (int age = 1; age <= 4; age++) {
      add("pay", age, age, "pay-" + age);
      add("shop", age, age, "shop-" + age);
    }
    addRetired("pay");
    addRetired("pay", new Note(Note.Kind.REVOKED, "", 1));
    addRetired("pay", new Note(Note.Kind.ORDER, Milestone.RETURNED.name(), 1));
    assertThat(expired("* unused-for 0s"))
        .containsExactlyInAnyOrder("pay-4", "shop-2", "shop-3", "shop-4");
  }

  private void addRetired(String service, Note... notes) {
    Hash fingerprint = add(service, 9, 0, "");
    BuildNotes told = new BuildNotes(List.of(notes));
    builds.set(builds.size() - 1, new Build(fingerprint, 1, 0, told.revoked() ? 1 : 0, 0, 0, told));
  }

  private static Note attachedTo(Hash build) {
    return new Note(Note.Kind.ATTACHED, build.toString(), 1);
  }

  private static Note firstSaved(long atMs) {
    return new Note(Note.Kind.ORDER, "SAVED", atMs);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"pay", "pay 7d", "pay unused-for 7", "pay unused-for 7d keep-last 0", "a never"})
  void read_badLine_namesIt(String line) {
    assertThatThrownBy(() -> expired("a never\n" + line)).hasMessageContaining("policy, line 2: ");
  }

  private Hash add(String service, int usedDaysAgo, int namedDaysAgo, String name, Note... more) {
    FleetKey key = service.isEmpty() ? fleet : fleet.forService(service);
    Hash fingerprint = key.scope().place(Hash.of(new byte[] {(byte) builds.size()}));
    List<Note> notes = new ArrayList<>(List.of(more));
    notes.add(new Note(Note.Kind.SERVICE, service, 0));
    if (!name.isEmpty()) {
      notes.add(new Note(Note.Kind.NAME, name, 1));
      notes.add(new Note(Note.Kind.ORDER, "NAMED", NOW_MS - namedDaysAgo * DAY_MS));
      notes.add(new Note(Note.Kind.ORDER, "SAVED", NOW_MS - namedDaysAgo * DAY_MS));
    }
    long usedMs = NOW_MS - usedDaysAgo * DAY_MS;
    builds.add(new Build(fingerprint, 0, 1, 1, usedMs, usedMs, new BuildNotes(notes)));
    return fingerprint;
  }

  private List<String> expired(String text) throws IOException {
    Policy policy = Policy.read(Files.writeString(folder.resolve("policy"), text));
    return new Expiry(policy, running, NOW_MS)
        .choose(builds, gapMs).stream()
            .map(
                build ->
                    build.notes().names().stream()
                        .findFirst()
                        .orElse(build.fingerprint().toString()))
            .toList();
  }
}
